#!/usr/bin/env bash
# Begins the zones, waits for start.sh to commission the relays, and logs their passes.
# Usage: begin.sh CONTROL_FOLDER STATE_FOLDER
set -euo pipefail
export EPOCHRELAY_TOKEN_FILE=${1:?the folder that deploy wrote for the machine of the API}/operate.token
state=${2:?the state folder of the machine of the relays}

for _ in {1..30}; do
	epochrelay ctl utility >/dev/null 2>&1 && break
	sleep 1
done
epochrelay ctl begin --all
for knobs in "$state"/*.knobs; do
	pass=${knobs%.knobs}.pass
	[[ -p $knobs ]] || { echo "$state has no relays" >&2 && exit 2; }
	until [[ -e $pass ]]; do sleep 1; done
	if [[ $(<"$pass") =~ ^(.*)\ passed\ with\ digest\ ([0-9a-f]+) ]]; then
		epochrelay ctl pass -- "${BASH_REMATCH[@]:1}" >/dev/null
		echo "${BASH_REMATCH[1]} is commissioned"
	fi
done
