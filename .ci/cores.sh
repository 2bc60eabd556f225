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

# host_is_crowded SECONDS reports whether a virtual machine has lost a fifth of that last time to its neighbours.
host_is_crowded() {
	tail -n "$1" "$out/machine" | awk 'NR == 1 { then = $1; stolen = $4 } END { exit !(50 * ($4 - stolen) > ($1 - then) * (NF - 4)) }'
}

# drills_can_wait says no once the queue, at 45 s a drill, would otherwise not have started by the 70th minute.
drills_can_wait() { ((SECONDS + 45 * ${#booked[@]} < 70 * 60)) && host_is_crowded 15; }

# signal_all SIGNAL PROCESS signals a process, and all that it has started.
signal_all() {
	local child
	kill "-$1" "$2" 2>/dev/null || return 0 # it has just ended
	for child in $(pgrep -P "$2"); do signal_all "$1" "$child"; done
}

# yield_to_tests PROCESS pauses work of idle priority while the host is crowded, for as long as out/ci/sharing exists.
# The host knows nothing of priorities, so that work would then take its time from the tests.
yield_to_tests() {
	local until
	while sleep 5 && [[ -e $out/sharing ]]; do
		host_is_crowded 5 || continue
		signal_all STOP "$1"
		for ((until = SECONDS + 30; SECONDS < until; )); do [[ -e $out/sharing ]] && sleep 1 || break; done
		signal_all CONT "$1"
	done
}

# run_booked CONDITION runs the queue. Whenever processors are free, it starts the first checks that fit.
# While the condition holds, it starts none once half of them are booked.
run_booked() {
	local job need ended free mine later crowded
	local -A running=() # each one's processors, by its process
	mapfile -t free < <(cpus)
	while ((${#booked[@]} + ${#running[@]})); do
		later=() crowded=0
		! "$1" || crowded=1
		for job in "${booked[@]}"; do
			need=${job%% *}
			((need <= cores)) || need=$cores
			if ((need > ${#free[@]} || crowded && 2 * ${#free[@]} <= cores)); then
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
