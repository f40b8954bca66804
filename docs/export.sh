#!/usr/bin/env bash
# Times a listing, an export, its check and its import, with the memory that each takes: export.sh RECORDS VALUE_BYTES [RATE]
# With a rate, it runs that load for a minute before the import, three times alone and three times beside exports.
# Run it from the source tree, after: go build -o bin/ ./cmd/...
set -eu
dir=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$dir"' EXIT
lab() { python3 -c "import json; print(json.load(open('$dir/union/lab.json'))$1)"; }
bench() { bin/ledgerwatch-lab bench --dir "$dir/union" --value-size "$size" --json "$@" 2>/dev/null | tail -1; }
peak() { awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$(lab "['gateways'][0]['pid']")/status"; }

# found starts a new union, in place of any earlier one.
found() {
	kill $(jobs -p) 2>/dev/null || true
	wait
	rm -rf "$dir/union"
	bin/ledgerwatch-lab up --dir "$dir/union" --firms 4 --servers "${SERVERS:-4}" --shards "${SHARDS:-32}" --retention 10s >"$dir/log" 2>&1 &
	until [[ -s $dir/union/lab.json ]]; do sleep 0.2; done
	LEDGERWATCH_GATEWAY=$(lab "['gateways'][0]['http']")
	export LEDGERWATCH_GATEWAY
}

# timed NAME COMMAND... prints a command's seconds and its peak memory.
timed() {
	python3 - "$@" <<'END'
import resource, subprocess, sys, time
began = time.time()
status = subprocess.run(sys.argv[2:], stdout=subprocess.DEVNULL).returncode
took, used = time.time() - began, resource.getrusage(resource.RUSAGE_CHILDREN)
print(f"{sys.argv[1]}: exit {status}, {took:.1f} s, {used.ru_utime + used.ru_stime:.1f} s of processor, {used.ru_maxrss // 1024} MiB", flush=True)
END
}

size=$2
found
bench --keys "$1" --rate 10 --duration 1s >/dev/null
timed list bin/ledgerwatch list --quiet
timed export bin/ledgerwatch export --quiet --out "$dir/export"
timed verify bin/ledgerwatch-verify --charter "$dir/union/charter.json" "$dir/export"
echo "$(stat -c %s "$dir/export") bytes in the file; the gateway's peak was $(peak) MiB"

for _ in ${3:+1 2 3}; do
	echo "alone $(bench --keys 10000 --rate "$3" --duration 60s)"
	bench --keys 10000 --rate "$3" --duration 60s >"$dir/beside" &
	while kill -0 $! 2>/dev/null; do
		timed export bin/ledgerwatch export --quiet --out "$dir/export"
	done
	echo "beside $(cat "$dir/beside")"
done

found
timed import bin/ledgerwatch import --quiet "$dir/export"
