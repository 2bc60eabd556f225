#!/bin/sh
# Builds a release into dist/: two static programs for each platform (the full
# one, and the small one for sources), shell completions, and SHA256SUMS. The same
# commit and version of Go give the same bytes, so each operator can build it and
# compare, and need not trust a download.
#
# Usage: deploy/release.sh [OS/ARCH ...]
set -eu
cd "$(dirname "$0")/.."
[ $# -gt 0 ] || set -- linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64

if [ -n "$(git status --porcelain)" ]; then
	echo "release.sh: the tree has uncommitted changes, so nobody could repeat this build: commit them first" >&2
	exit 1
fi

# Nothing in the builder's environment may change the result.
export CGO_ENABLED=0 GOFLAGS=-mod=readonly GOEXPERIMENT= GOAMD64=v1 GOARM64=v8.0 LC_ALL=C

rm -rf dist
mkdir dist
for platform; do
	os=${platform%/*} arch=${platform#*/}
	for program in lanternwall lanternwall-source; do
		name=$program-$os-$arch
		[ "$os" != windows ] || name=$name.exe
		echo "building $name" >&2
		GOOS=$os GOARCH=$arch go build -trimpath -ldflags='-s -w' -o "dist/$name" "./cmd/$program"
	done
done
for shell in bash zsh fish powershell; do
	go run -trimpath ./cmd/lanternwall completion $shell >dist/lanternwall-completion.$shell
done

cd dist
if command -v sha256sum >/dev/null; then sum=sha256sum; else sum='shasum -a 256'; fi
$sum lanternwall-* >SHA256SUMS
cat SHA256SUMS
