#!/usr/bin/env bash
# Plays the black-box tests and the small workloads of workloads/outside, on one machine.
# It builds the committed HEAD, so that the result belongs to a commit.
#
#   drill/replay.sh [OUT [NAME...]]      NAME is blackbox, upkeep or a workload; JOBS sets how many run at once
#
# TABLES=whole plays the workloads with whole tables.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
out=${1:-$(mktemp -d)}
mkdir -p "$out" && out=$(cd "$out" && pwd)
names=("${@:2}")
if [ ${#names[@]} = 0 ]; then # the longest first
	names=(brownout handover long-pause censored hearsay unveiling upkeep blackbox stutter narrows hoarders stampede theseus blackouts amnesia away fifth brink edges thin-pipes liar-wipe cabal rolling deep-jam jam)
fi

commit=$(git -C "$here" rev-parse --short HEAD)
mkdir "$out/source"
git -C "$here/.." archive "$commit" | tar -x -C "$out/source"
(cd "$out/source" && go build -o ../ ./cmd/...)
rm -r "$out/source"

play() {
	local status=0
	if [ -f "$here/blackbox/$1.py" ]; then
		python3 -B "$here/blackbox/$1.py" "$out/lanternwall" "$out/$1" || status=1
	else
		if ! "$out/lanternwall-drill" "$here/workloads/outside/$1.json" --tables "${TABLES:-factored}" --out "$out/$1" >"$out/$1.log" 2>&1; then
			echo "FAIL $1: see $out/$1.log"
			status=1
		fi
		# The checker lets a server end if it has to start on a full disk. None of these has to.
		if ! python3 -c 'import json, sys; sys.exit(bool(json.load(sys.stdin)["server_exits"]))' <"$out/$1/report.json"; then
			echo "FAIL $1: a server ended by itself"
			status=1
		fi
	fi
	echo "$1 ended with status $status, at a load of $(cut -d' ' -f1 /proc/loadavg) on $(nproc) cores"
	return $status
}
export -f play
export here out

verdict=passed
printf '%s\n' "${names[@]}" | xargs -n 1 -P "${JOBS:-5}" bash -c 'play "$0"' | tee "$out/results.txt" || verdict=FAILED
echo "$commit $verdict in $SECONDS s; everything is in $out" | tee -a "$out/results.txt"
[ $verdict = passed ]
