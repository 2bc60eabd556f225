# Sourced by .ci/run: shares the processors out, so that no check can starve one that runs in real time.

# cpus lists the processors that this shell may use, one a line.
cpus() {
	local range
	for range in $(sed -n 's/^Cpus_allowed_list://p' /proc/self/status | tr , ' '); do
		seq "${range%-*}" "${range#*-}"
	done
}

# confine PROCESS CPU... moves a process, and all that it has started, to those processors.
confine() {
	local process=$1 child
	shift
	taskset -acp "$(IFS=, && echo "$*")" "$process" &>/dev/null || true # it may just have ended
	for child in $(pgrep -P "$process"); do confine "$child" "$@"; done
}

# The filler is the process whose checks only compute, or have a virtual clock.
# It gets the processors that nothing has booked, and always a few.
filler= filler_cores=4
filling() { [[ $filler ]] && kill -0 "$filler" 2>/dev/null; }

# book CORES NAME COMMAND... queues a check that is to have so many processors to itself, or all that there are.
booked=()
book() { booked+=("$1 $(printf '%q ' "${@:2}")"); }

# run_booked runs the queue. Whenever processors are free, it starts the first checks that fit.
run_booked() {
	local job need spare ended free mine later
	local -A running=() # each one's processors, by its process
	mapfile -t free < <(cpus)
	while ((${#booked[@]} + ${#running[@]})); do
		later=() spare=0
		! filling || spare=$filler_cores
		for job in "${booked[@]}"; do
			need=${job%% *}
			((need <= cores - spare)) || need=$((cores - spare))
			if ((need > ${#free[@]} - spare)); then
				later+=("$job")
				continue
			fi
			mine=${free[*]:0:need} free=("${free[@]:need}")
			! filling || confine "$filler" "${free[@]}"
			(taskset -cp "${mine// /,}" "$BASHPID" >/dev/null && eval "check ${job#* }") &
			running[$!]=$mine
		done
		booked=("${later[@]}")
		! filling || confine "$filler" "${free[@]}"
		sleep 1
		for ended in "${!running[@]}"; do
			kill -0 "$ended" 2>/dev/null && continue
			wait "$ended" || failed "a check, which gave no result"
			mapfile -t free < <(printf '%s\n' "${free[@]}" ${running[$ended]} | sort -n)
			unset "running[$ended]"
		done
	done
	! filling || confine "$filler" "${free[@]}"
}
