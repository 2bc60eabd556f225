# Sourced by .ci/run: runs a check, and keeps what would explain its failure.
# Results are kept in files, because checks run in subshells.

failed() { echo "FAILED: $1" >>"$out/failed"; }
skipped() { echo "skipped $1" >>"$out/skipped"; }

# watch_machine prints a line a second: the time, the load, the milliseconds that a sync took,
# the hundredths of a second that the machine's host has taken so far, and those that each processor has been idle.
watch_machine() {
	local began
	while sleep 1; do
		began=${EPOCHREALTIME//[!0-9]/}
		dd if=/dev/zero of="$out/sync" bs=4k count=1 conv=fsync status=none
		echo "$((${EPOCHREALTIME//[!0-9]/} / 1000)) $(cut -d' ' -f1 /proc/loadavg) $(((${EPOCHREALTIME//[!0-9]/} - began) / 1000))" \
			"$(awk '/^cpu / { printf "%d ", $9 } /^cpu[0-9]/ { printf "%d ", $5 + $6 }' /proc/stat)"
	done
}

# conditions SINCE says how the machine, and this shell's processors, have fared since that second.
conditions() {
	awk -v since="$1" -v mine="$(cpus | paste -sd' ')" '
		BEGIN { n = split(mine, cpu, " ") }
		$1 / 1000 >= since && NF >= cpu[n] + 5 {
			idle = 0
			for (i in cpu) idle += $(cpu[i] + 5)
			if (then) {
				busy = n - 10 * (idle - before) / ($1 - then)
				sum += busy; samples++; full += busy > 0.95 * n
				taken = 1000 * ($4 - stolen) / ($1 - then) / (NF - 4)
				if (taken > steal) steal = taken
			}
			then = $1; before = idle; stolen = $4
			if ($2 > load) load = $2
			if ($3 > sync) sync = $3
		}
		END { printf "%.1f of %d cores, all busy for %d s, load up to %d, longest sync %d ms, up to %d%% stolen", samples ? sum / samples : 0, n, full, load, sync, steal }
	' "$out/machine"
}

# reasons LOG prints each failed test with its first complaints, or else the end of the log.
reasons() {
	{
		set +eo pipefail
		grep -E 'VIOLATION|WARNING: DATA RACE|^panic: |^fatal error: |^FAIL\s' "$1" | uniq | head -n 8
		grep -C 3 -e '--- FAIL' "$1" | grep -E -m 20 -e '--- FAIL|\.go:[0-9]+: |FAIL: ' || tail -n 12 "$1"
	} | cut -c 1-300 | sed 's/^\s*/    /'
}

# check NAME COMMAND... runs a command, and notes a failure without stopping.
check() {
	local name=$1 began=$EPOCHSECONDS log=$out/logs/${1//[^a-zA-Z0-9]/-}.log status=0 result
	shift
	"$@" >"$log" 2>&1 || status=$?
	result="$name, $((EPOCHSECONDS - began)) s ($(conditions "$began"))"
	if ((status == 0)); then
		printf '%s\n' "$(grep -E '^ok\s|KNOWN BUG|^UNSTEADY' "$log"; echo "ok: $result")"
	else
		printf '%s\nFAILED: %s\n' "$(grep -v 'no test files' "$log" | tail -n 150)" "$result"
		failed "$result; see ${log#"$PWD/"}"$'\n'"$(reasons "$log")"
	fi
}
