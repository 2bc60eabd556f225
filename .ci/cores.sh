# Sourced by .ci/run: shares the processors out, so that no check can starve one that runs in real time.

# cpus lists the processors that this shell may use, one a line.
cpus() {
	local range
	for range in $(sed -n 's/^Cpus_allowed_list://p' /proc/self/status | tr , ' '); do
		seq "${range%-*}" "${range#*-}"
	done
}

# book CORES NAME COMMAND... queues a check that is to have so many processors to itself, or all that there are.
booked=()
book() { booked+=("$1 $(printf '%q ' "${@:2}")"); }

# run_booked runs the queue. Whenever processors are free, it starts the first checks that fit.
run_booked() {
	local job need ended free mine later
	local -A running=() # each one's processors, by its process
	mapfile -t free < <(cpus)
	while ((${#booked[@]} + ${#running[@]})); do
		later=()
		for job in "${booked[@]}"; do
			need=${job%% *}
			((need <= cores)) || need=$cores
			if ((need > ${#free[@]})); then
				later+=("$job")
				continue
			fi
			mine=${free[*]:0:need} free=("${free[@]:need}")
			(taskset -cp "${mine// /,}" "$BASHPID" >/dev/null && eval "check ${job#* }") &
			running[$!]=$mine
		done
		booked=("${later[@]}")
		sleep 1
		for ended in "${!running[@]}"; do
			kill -0 "$ended" 2>/dev/null && continue
			wait "$ended" || failed "a check, which gave no result"
			mapfile -t free < <(printf '%s\n' "${free[@]}" ${running[$ended]} | sort -n)
			unset "running[$ended]"
		done
	done
}
