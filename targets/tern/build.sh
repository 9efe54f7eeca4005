#!/bin/sh
# Usage: build.sh PROGRAM SOURCE...   The libraries are Debian's, so nothing is downloaded.
set -eu
program=$1
shift
GOCACHE=$(mktemp -d)
trap 'rm -rf "$GOCACHE"' EXIT
export GOCACHE GO111MODULE=off GOPATH=/usr/share/gocode CGO_ENABLED=0
go build -trimpath -o "$program" "$@"
