#!/usr/bin/env bash
# Plays a workload on one machine, with each server behind a link of its own.
#
# Usage: drill/benchmarks/shaped.sh PROGRAM WORKLOAD OUT MBIT,MBIT,... SWARMS [FLAGS OF "prepare"]
#
# PROGRAM is lanternwall-drill.
#
# There is one speed for each of the seven servers. It caps all that the server
# takes in: uploads, forwards and the log wait in one queue, which drops packets
# when it is full. A workload's "thin" is kinder, since it leaves out the uploads
# and gives each connection a fair part.
#
# This needs root, iproute2 and util-linux. It runs on the loopback of a private
# network namespace, and changes nothing outside that.
set -euo pipefail
(($# >= 5)) || { sed -n 4p "$0" >&2 && exit 2; }
[[ ${SHAPED-} ]] || SHAPED=1 exec unshare --net "$BASH" "$0" "$@"
workload=$2 swarms=$5
IFS=, read -ra speeds <<<"$4"
mkdir "$3"
out=$(realpath "$3")
program=$out/lanternwall-drill
cp "$1" "$program"

ip link set lo up
ip rule add pref 100 table local
ip rule del pref 0
tc qdisc add dev lo root handle 1: htb
for n in {1..7}; do
	# Each server runs as a user of its own, which gives its calls their source
	# address. So the replies to them count against its link too.
	ip route add local 127.0.1.0/24 dev lo src "127.0.1.$n" table "$n"
	ip rule add pref "$n" uidrange "6100$n-6100$n" table "$n"
	mbit=${speeds[n - 1]}
	tc class add dev lo parent 1: classid "1:$n" htb rate "${mbit}mbit" burst 1m cburst 1m quantum 65536
	tc qdisc add dev lo parent "1:$n" bfifo limit $((mbit * 12500)) # a tenth of a second
	tc filter add dev lo parent 1: protocol ip u32 match ip dst "127.0.1.$n" flowid "1:$n"
done
ip route add local 127.0.1.0/24 dev lo src 127.0.0.1 table 8
ip rule add pref 8 table 8

"$program" prepare "$workload" --run "$out/run" --hosts "$(echo 127.0.1.{1..7} | tr ' ' ,)" "${@:6}"
mkdir "$out/parts"
trap 'jobs -pr | xargs -r kill; wait' EXIT
for n in {1..7}; do
	cp -r "$out/run" "$out/run$n"
	mkdir "$out/parts/server$n"
	chown -R "6100$n" "$out/run$n" "$out/parts/server$n"
	setpriv --reuid "6100$n" "$program" keep --run "$out/run$n" --server "$n" --out "$out/parts/server$n" &
done
for ((slice = 0; slice < swarms; slice++)); do
	"$program" swarm --run "$out/run" --slice "$slice" --of "$swarms" --out "$out/parts/swarms" &
done
"$program" watch --run "$out/run" --out "$out/parts/readers" &
wait
rm -r "$program" "$out"/run*
"$1" merge "$workload" "$out/parts" --out "$out"
