#!/usr/bin/env bash
# Times a server's recovery from an empty disk, under load, with 40 s of history retained.
# Run it from the source tree, after: go build -o bin/ ./cmd/...
set -eu
dir=$(mktemp -d)
bin/ledgerwatch-lab up --dir "$dir" >"$dir.log" 2>&1 &
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$dir" "$dir.log"' EXIT
until [[ -s $dir/lab.json ]]; do sleep 0.2; done
lab() { python3 -c "import json; print(json.load(open('$dir/lab.json'))$1)"; }
gateway=$(lab "['gateways'][1]['http']")
s1() { curl -s "http://$gateway/v1/status" | python3 -c "import json, sys; s = json.load(sys.stdin)['servers'][0]; print($1)"; }

bin/ledgerwatch-lab bench --dir "$dir" --rate 20000 --duration 40s --json | tail -1
bin/ledgerwatch-lab bench --dir "$dir" --rate 5000 --duration 25s --json >"$dir/meanwhile" &
sleep 3
bin/ledgerwatch-lab fault --dir "$dir" kill s1
rm -rf "$(lab "['servers'][0]['data']")"
bin/ledgerwatch-lab fault --dir "$dir" start s1
began=$(date +%s%3N)
until [[ $(s1 "s['recovering'] > 0") == True ]]; do sleep 0.1; done
until [[ $(s1 "s['reachable'] and s['recovering'] + s['waiting'] == 0") == True ]]; do sleep 0.1; done
took=$(($(date +%s%3N) - began)) cpu=$(s1 "s['cpu_s']")
wait %2
tail -1 "$dir/meanwhile"
echo "recovered in $took ms, with $cpu s of processor time"
