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

# host_is_crowded SECONDS reports whether, in that last time, a virtual machine's neighbours have taken
# over a seventh of the time that it wanted.
host_is_crowded() {
	tail -n "$1" "$out/machine" | awk '
		{ wanted = $1 / 10 * (NF - 4); for (i = 5; i <= NF; i++) wanted -= $i }
		NR == 1 { before = wanted; stolen = $4 }
		END { exit !(7 * ($4 - stolen) > wanted - before + 100) }'
}

# drills_need_room reports whether the host is crowded, and the queue can afford to allow for that. At
# 6 s for each core that is booked, it must be able to end by the 72nd minute.
drills_need_room() {
	local job left=0
	for job in "${booked[@]}"; do left=$((left + 6 * ${job%% *})); done
	((SECONDS + left < 72 * 60)) || return 1
	((${#running[@]})) || keep_busy 3 # an idle machine cannot tell
	host_is_crowded 30
}

# keep_busy SECONDS spins on half of the processors.
keep_busy() { seq $(((cores + 1) / 2)) | xargs -P 0 -I {} timeout "$1" sh -c 'while :; do :; done' || true; }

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
# While the condition holds, each gets twice as many. Those that this cannot help wait: the largest, and the
# drills that hold their servers to a measured share of the processors.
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
			((!crowded)) || need=$((2 * need))
			if ((need > ${#free[@]})) || [[ $crowded == 1 && $job == *starve* ]]; then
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
