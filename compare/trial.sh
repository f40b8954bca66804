#!/bin/bash
# One turn of the trial in journal/cheaper-doors.md, on a machine of 32 cores. Run it from a checkout that has bin/compare beside the programs.
# With "etcd" it measures that too, and with "http" the gateways' other door.
set -u

run() { # LABEL CORES FLAG...
	taskset -c "$2" bin/compare -duration 3s -timeout 3s "${@:3}" 2>&1 >/dev/null | grep -E '^(etcd|ledgerwatch|compare)' |
		sed -E "s/^[a-z]+ +/$1 /; s/ operations.s| ms| of server-side CPU each| of it in gateways//g"
}
small=(-systems ledgerwatch -servers 4 -shards 32 -connections 2)

if [[ $* == *etcd* ]]; then
	run etcd 0-31 -systems etcd -shifting -keys 50000 -rate 30000 -then 50000,60000
fi
run union 0-31 -systems ledgerwatch -shifting -keys 50000 -rate 30000 -then "${RATES:-100000}"
run 100B 0-9 "${small[@]}" -keys 10000 -rate 30000 -value-size 100 &
run 100KiB 10-21 "${small[@]}" -keys 500 -rate 1500 -value-size 102400 &
run hot 22-31 "${small[@]}" -keys 1 -rate 20000 &
wait
if [[ $* == *http* ]]; then
	run grpc 0-9 "${small[@]}" -shifting -keys 10000 -rate 20000 &
	run http 10-19 "${small[@]}" -shifting -keys 10000 -rate 20000 -http &
	run bare 20-29 "${small[@]}" -shifting -keys 10000 -rate 20000 -http -no-receipts &
	wait
fi
