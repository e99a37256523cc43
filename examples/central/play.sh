#!/usr/bin/env bash
# Plays a utility that drives cellular reclosers from central servers, and judges it by the emulated reclosers' own logs. See README.md.
# Usage: play.sh [FEEDERS [FLAGS OF bench/orders]]
set -euo pipefail
programs=$(mktemp -d)
trap 'rm -r "$programs"' EXIT

CGO_ENABLED=0 go build -C "$(dirname "$0")/../.." -o "$programs" ./cmd/... ./bench/orders
"$programs/orders" -central -programs "$programs" -feeders "${1:-36}" "${@:2}"
