#!/usr/bin/env bash
# Runs one machine's nodes without systemd, with an emulator in place of each relay, until Ctrl-C.
# It commissions each relay once, which takes up to a minute, and leaves the result for begin.sh.
# Usage: start.sh MACHINE_FOLDER STATE_FOLDER
set -euo pipefail
shopt -s nullglob
folder=${1:?the folder that deploy wrote for this machine} state=${2:?a folder for state and logs}
machine=$(basename "$folder")
mkdir -p "$state"
trap 'jobs -p | xargs -r kill' EXIT

# Commissions the relay of $config, unless that has been done.
commission() {
	if [[ ! -e $state/$node.pass ]] && grep -q '"timeout_ns"' "$config"; then
		epochrelay commission "$config" --bypassed --offline --data "$state/$node" 2>>"$state/$node.log" | while read -r line; do
			case $line in
			"Cut the relay's power"*) echo "restart 100ms" >"$state/$node.knobs" ;;
			*" passed with digest "*) echo "$line" >"$state/$node.pass" ;;
			esac
		done || echo "$node failed commissioning, and stays on its default: see $state/$node.log" >&2
	fi
	touch "$state/$node.pass"
}

commissioning=()
for config in "$folder"/r[0-9]*.json; do
	node=$(basename "$config" .json)
	# A line written to this pipe turns one of the emulator's knobs.
	[[ -p $state/$node.knobs ]] || mkfifo "$state/$node.knobs"
	epochrelay emulate relay --config "$config" <>"$state/$node.knobs" >>"$state/$node.emulator.log" 2>&1 &
	(
		trap - EXIT
		sleep 1
		commission
	) &
	commissioning+=($!)
done
for job in "${commissioning[@]}"; do
	wait "$job"
done

epochrelay-node serve "$folder" --data "$state" --socket "$state/$machine.socket" 2>>"$state/$machine.log" &
for config in "$folder"/o[0-9]*.json; do
	node=$(basename "$config" .json)
	epochrelay api "$config" --data "$state/$node" 2>>"$state/$node.log" &
done
wait
