#!/usr/bin/env bash
# Measures the longest time without a block while two servers obstruct the log: all
# 21 pairs, at round trips of 0 and 150 ms. Each case is seven real logs in one
# process, and uses up to a core. It fails if any time is over 5 s.
#
# Usage: drill/benchmarks/obstruct.sh [SECONDS_EACH [AT_ONCE [SEED]]]
set -euo pipefail
cd "$(dirname "$0")/../.."
seconds=${1:-120} at_once=${2:-$((($(nproc) + 1) / 2))} seed=${3:-1}

dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
go test -tags slow -c -o "$dir/order.test" ./internal/order

for rtt in 0s 150ms; do
	for a in {1..6}; do
		for b in $(seq $((a + 1)) 7); do echo "Obstruct/rtt=$rtt/pair=$a$b"; done
	done
done | xargs -P "$at_once" -I CASE sh -c '"$@" >"$0/$$.log" 2>&1 || { cat "$0/$$.log" >&2; exit 1; }' "$dir" \
	"$dir/order.test" -test.run '^$' -test.bench CASE -test.benchtime 1x -test.cpu 2 \
	-obstruct.for "${seconds}s" -obstruct.seed "$seed"

grep -h longest-s "$dir"/*.log | sort | awk '
	{ print; cases++; if ($(NF - 1) > worst) worst = $(NF - 1) }
	END { print "the longest of", cases, "cases:", worst, "s"; exit cases != 42 || worst > 5 }'
