#!/usr/bin/env bash
# Plays troubles in turn on one loaded union, and prints what the clients saw in each second. See docs/performance.md.
#
#     internal/lab/failures.sh calm 10 freeze 5 thaw 25
#
# Each trouble is followed by the seconds until the next, its own time included. They are the functions below.
set -euo pipefail
lab=${BIN:-bin}/ledgerwatch-lab servers=${SERVERS:-24} dir=${DIR:-$(mktemp -d)}

# firms ACTION N...: does that to the servers and the councillor of each firm, all at once.
firms() {
	local firm name pids=()
	for firm in "${@:2}"; do
		for name in "council-f$firm" $(seq -f 's%g' "$firm" 8 "$servers"); do
			fault "$1" "$name" &
			pids+=($!)
		done
	done
	wait "${pids[@]}"
}
fault() { "$lab" fault --dir "$dir" "$@" >/dev/null; }
f1=council-f1,$(seq -s, -f 's%g' 1 8 "$servers")

calm() { :; }
die() { firms kill 1; }
second-dies() { firms kill 2; }
third-dies() { firms kill 3; }
all-die() { firms kill {1..8}; }
seven-start() { firms start {2..8}; }
start() { firms start 1 2 3; }
freeze() { firms pause 1; }
thaw() { firms resume 1; }
cut-off() { fault partition "$f1"; }
mute() { fault partition --one-way "$f1"; }
heal() { fault heal; }
restart-next() { firms stop $((++restarted)) && firms start "$restarted"; }
flap() { while ((SECONDS < until - 1)); do fault partition s1 && sleep 0.1 && heal && sleep 0.8; done; }
stutter() {
	local pid
	pid=$(grep -m1 -o '"pid": *[0-9]*' "$dir/lab.json" | grep -m1 -o '[0-9]*$')
	while ((SECONDS < until)); do kill -STOP "$pid" && sleep 0.15 && kill -CONT "$pid" && sleep 0.05; done
}

"$lab" up --dir "$dir" --servers "$servers" --shards "${SHARDS:-2000}" --rtt "${RTT:-0s}" --log-level "${LOG:-info}" >/dev/null 2>&1 &
union=$!
trap 'kill $(jobs -p) 2>/dev/null || true; wait; [[ ${DIR:-} ]] || rm -rf "$dir"' EXIT
until [[ -f $dir/lab.json ]]; do kill -0 $union; sleep 0.1; done
for firm in {1..8}; do fault kill "gateway-f$firm"; done # the load has its own clients

length=0
for ((i = 2; i <= $#; i += 2)); do length=$((length + ${!i})); done
"$lab" bench --dir "$dir" --shifting --keys "${KEYS:-50000}" --rate "${RATE:-127000}" --timeout "${TIMEOUT:-5s}" --duration "${length}s" \
	--timeline "$dir/seconds" >"$dir/report" 2>&1 &
load=$!
until grep -qs msg=running "$dir/report"; do kill -0 $load; sleep 0.02; done

SECONDS=0 until=0 restarted=0
while (($#)); do
	until=$((until + $2))
	sleep "$2" &
	timer=$!
	"$1"
	wait $timer
	shift 2
done
wait $load || status=$?
echo 'second:failed/p99/slowest, in ms'
awk -F '[:,]' '{ printf "%d:%d/%d/%d ", $2, $6, ($8 > $10 ? $8 : $10), $12 } END { print "" }' "$dir/seconds"
grep -E '^(answered|overload)' "$dir/report"
exit "${status:-0}"
