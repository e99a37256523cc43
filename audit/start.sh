#!/usr/bin/env bash
# Starts some of one machine's nodes for "audit attend", and leaves them running.
# Usage: start.sh PROGRAMS_FOLDER MACHINE_FOLDER DATA_FOLDER LOG_FILE PATTERN, such as '[aos]*' or '*'
set -euo pipefail
programs=$1 folder=$2 data=$3 log=$4 pattern=$5
shopt -s nullglob
export GOMAXPROCS=1
exec >>"$log" 2>&1
served=$folder/systemd/epochrelay-serve.service socket=$data/serve.socket nodes=()
if [[ -e $served ]] && ! "$programs/epochrelay-node" reload "$socket"; then
	mkdir -p "$data"
	"$programs/epochrelay-node" serve "$folder" --data "$data" --socket "$socket" &
	until "$programs/epochrelay-node" stop '*' --socket "$socket"; do
		kill -0 $! # it has not failed
		sleep 0.1
	done
fi
for config in "$folder"/$pattern.json; do
	node=${config##*/}
	if [[ -e $served && $node != o* ]]; then
		nodes+=("${node%.json}")
		continue
	fi
	case $node in
	a*) "$programs/epochrelay-node" agent --data "$data/${node%.json}" "$config" & ;;
	r*) "$programs/epochrelay-node" relay --data "$data/${node%.json}" --log-level error "$config" & ;;
	s*) "$programs/epochrelay-node" site --data "$data/${node%.json}" --log-level error "$config" & ;;
	o*) GOMAXPROCS='' "$programs/epochrelay" api --data "$data/${node%.json}" "$config" & ;;
	esac
done
if ((${#nodes[@]} > 0)); then
	"$programs/epochrelay-node" start "${nodes[@]}" --socket "$socket"
fi
