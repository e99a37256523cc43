#!/usr/bin/env bash
# Runs one machine's nodes without systemd, with an emulator in place of each relay, until Ctrl-C.
# Usage: start.sh MACHINE_FOLDER STATE_FOLDER
set -euo pipefail
folder=${1:?the folder that deploy wrote for this machine} state=${2:?a folder for state and logs}
mkdir -p "$state"
trap 'jobs -p | xargs -r kill' EXIT

for config in "$folder"/*.json; do
	node=$(basename "$config" .json)
	case $node in
	a*) command=(agent --data "$state/$node") ;;
	s*) command=(site) ;;
	o*) command=(api) ;;
	r*)
		command=(relay)
		groups=$(grep -oP '"default":\K\d+' "$config")
		address=$(grep -oP '"protocol":"modbus","address":"\K[^"]+' "$config")
		epochrelay emulate relay --groups "$groups" --modbus "$address" </dev/null >>"$state/$node.emulator.log" 2>&1 &
		;;
	esac
	epochrelay "${command[@]}" "$config" 2>>"$state/$node.log" &
done
wait
