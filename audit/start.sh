#!/usr/bin/env bash
# Starts some of one machine's nodes for "audit attend", and leaves them running.
# Usage: start.sh PROGRAMS_FOLDER MACHINE_FOLDER DATA_FOLDER LOG_FILE PATTERN, such as '[aos]*' or '*'
set -euo pipefail
programs=$1 folder=$2 data=$3 log=$4 pattern=$5
shopt -s nullglob
export GOMAXPROCS=1
for config in "$folder"/$pattern.json; do
	node=${config##*/}
	case $node in
	a*) "$programs/epochrelay-node" agent --data "$data/${node%.json}" "$config" & ;;
	r*) "$programs/epochrelay-node" relay --data "$data/${node%.json}" --log-level error "$config" & ;;
	s*) "$programs/epochrelay-node" site --data "$data/${node%.json}" --log-level error "$config" & ;;
	o*) GOMAXPROCS='' "$programs/epochrelay" api --data "$data/${node%.json}" "$config" & ;;
	esac
done >>"$log" 2>&1
