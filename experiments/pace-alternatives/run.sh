#!/bin/sh
# Usage: LOSER=NAME run.sh STEPWISE GENESIS MODULE RATE DURATION
# Upgrades a new devnet under checked load, and prints the load's report.
set -eu
net=$(mktemp -d)
trap '"$1" devnet down --dir "$net" >&2; rm -r "$net"' EXIT
"$1" devnet up --dir "$net" --genesis "$2" >&2
"$1" --json load --dir "$net" --snapshot "$2" --rate "$4" --seed 1 --duration "$5" &
"$1" devnet upgrade --dir "$net" --code "$3" >&2
wait
