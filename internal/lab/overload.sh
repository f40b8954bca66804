#!/bin/bash
# Overloads eight servers that share two cores, and prints one line for each run. It takes six cores, from FIRST on.
#
#   overload.sh BIN FIRST ladder RATE...    each rate for 6 s, to find the capacity
#   overload.sh BIN FIRST flood RATE        that rate for 12 s, beside a light load whose slowest call of each second is printed
#   overload.sh BIN FIRST halve RATE        that rate for 20 s, with one core taken away from the 4th second to the 14th
set -eu
lab=$1/ledgerwatch-lab first=$2 mode=$3
shift 3
dir=$(mktemp -d)
both=$first,$((first + 1)) others=$((first + 2))-$((first + 5))
taskset -pc "$others" $$ >/dev/null
"$lab" up --dir "$dir/union" --servers 8 --shards 64 --procs 2 >"$dir/log" 2>&1 &
union=$!
trap 'kill $union; wait $union; rm -rf "$dir"' EXIT
until grep -qs 'shards serve' "$dir/log"; do kill -0 $union && sleep 0.2; done

confine() { for pid in $(jq '.servers[].pid' "$dir/union/lab.json"); do taskset -apc "$1" "$pid" >/dev/null; done; }
bench() { "$lab" bench --dir "$dir/union" --shifting --keys 5000 --timeout 5s --json "$@" 2>/dev/null; }
report() {
	jq -r --arg mode "$mode" '"\($mode) \(.rate): \(.ops_s | round)/s, \(.overloaded // 0) refused (p99 \(.refusal_p99_ms // 0 | round) ms), " +
		"\(.failed - (.overloaded // 0)) failed, \(.server_cpu_us_per_op | round) us, direct \(.direct_share * 100 | round)%, writes \(.write_p50_ms | round) ms"'
}
seconds() { echo "$1: $(jq "$1 | round" "$dir/timeline" | xargs)"; }

confine "$both"
bench --rate 5000 --duration 3s >/dev/null
case $mode in
ladder)
	for rate; do bench --rate "$rate" --duration 6s | report; done
	;;
flood)
	bench --rate 100 --keys 100 --duration 20s --timeline "$dir/timeline" >/dev/null &
	bench --rate "$1" --duration 12s --start-at $(($(date +%s) + 3)) | report
	wait $!
	seconds .worst_ms
	;;
halve)
	start=$(($(date +%s) + 3))
	bench --rate "$1" --duration 20s --start-at $start --timeline "$dir/timeline" | report &
	until (($(date +%s) >= start + 4)); do sleep 0.05; done
	confine "$first"
	sleep 10
	confine "$both"
	wait $!
	seconds .answered
	seconds .write_p99_ms
	;;
esac
