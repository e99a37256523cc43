#!/usr/bin/env bash
# Plays a fire season on a deployment on this machine, and judges it by the emulated relays' own logs. See README.md.
# Usage: play.sh [FEEDERS [FLAGS OF bench/orders]]
set -euo pipefail
feeders=${1:-24}
programs=$(mktemp -d)
trap 'rm -r "$programs"' EXIT

CGO_ENABLED=0 go build -C "$(dirname "$0")/../.." -o "$programs" ./cmd/... ./bench/orders
"$programs/orders" -fire -programs "$programs" -feeders "$feeders" -yards $((6 + feeders / 60)) "${@:2}"
