#!/bin/sh
# Builds a release into dist/: two static programs for each platform (the full
# one, and the small one for sources), a Debian package for each Linux, shell
# completions, and SHA256SUMS. The same commit and tags, with the same version of
# Go, give the same bytes. So each operator can build it and compare, and need not
# trust a download.
#
# The full program carries the client for browsers. An extension and a page are for one
# federation, so they need its file. With --federation this adds both extensions, which
# join at the --door if there is one. With a newsroom's --card too, it adds that newsroom's page.
#
# It builds everything twice, and fails if one byte differs. The second build has
# another folder, time zone and umask, and an empty cache. --once leaves it out.
#
# Usage: deploy/release.sh [--once] [--federation FILE [--door URL] [--card FILE]] [OS/ARCH ...]
set -eu

refuse() {
	echo "release.sh: $1" >&2
	exit 1
}

absolute() {
	[ -f "$1" ] || refuse "there is no file $1"
	realpath -- "$1"
}

twice=true federation= card= door=
while [ $# -gt 0 ]; do
	case $1/${2:+value} in
	--once/*) twice=false ;;
	--federation/value) federation=$(absolute "$2"); shift ;;
	--card/value) card=$(absolute "$2"); shift ;;
	--door/value) door=$2; shift ;;
	-*) refuse "write it as: $(sed -n 's/^# Usage: //p' "$0")" ;;
	*) break ;;
	esac
	shift
done
[ -n "$federation" ] || [ -z "$card$door" ] || refuse "--card and --door need --federation"
cd "$(dirname "$0")/.."
root=$PWD
platforms=${*:-linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64}
for platform in $platforms; do
	go tool dist list | grep -qxF -- "$platform" || refuse "$platform is no platform: name one like linux/amd64"
done
commit=$(git rev-parse HEAD) || refuse "a release is built from a git checkout: clone the repository first"
[ -z "$(git status --porcelain)" ] || refuse "the tree has uncommitted changes, so nobody could repeat this build: commit them first"

packages=true
if ! command -v dpkg-deb >/dev/null; then
	packages=false
	echo "release.sh: there is no dpkg-deb, so this makes no Debian package: install dpkg if you want one" >&2
fi
if command -v sha256sum >/dev/null; then sum=sha256sum; else sum='shasum -a 256'; fi

# Nothing in the builder's environment may change the result.
export CGO_ENABLED=0 GOFLAGS=-mod=readonly GOEXPERIMENT= GOFIPS140=off GOWORK=off GOAMD64=v1 GOARM64=v8.0 LC_ALL=C
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
export SOURCE_DATE_EPOCH

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
trap 'exit 1' HUP INT TERM

# package ARCH makes the Debian package of a program that has been built.
package() {
	program=dist/lanternwall-linux-$1 tree=dist/package
	# To dpkg, 1.0.0~rc1 comes before 1.0.0, as v1.0.0-rc1 does to Go.
	version=$(go version -m "$program" | awk '$1 == "mod" { print $3 }' | sed 's/^v//; s/-/~/g')
	mkdir -p $tree/DEBIAN $tree/usr/bin $tree/usr/lib/systemd/system $tree/usr/share/doc/lanternwall $tree/usr/share/bash-completion/completions
	cp "$program" $tree/usr/bin/lanternwall
	# /usr/local belongs to the administrator, and not to packages.
	for unit in lanternwall.service lanternwall-front@.service lanternwall-door.service; do
		sed 's|/usr/local/bin/|/usr/bin/|' deploy/$unit >$tree/usr/lib/systemd/system/$unit
	done
	cp dist/lanternwall-completion.bash $tree/usr/share/bash-completion/completions/lanternwall
	cp LICENSE $tree/usr/share/doc/lanternwall/copyright
	cp -R CHANGELOG.md SECURITY.md docs/operators.md docs/operators docs/newsrooms.md docs/browser.md deploy/alerts.yml deploy/door-alerts.yml $tree/usr/share/doc/lanternwall
	cp deploy/debian/postinst deploy/debian/prerm deploy/debian/postrm $tree/DEBIAN
	sed "s/@VERSION@/$version/; s/@ARCH@/$1/" deploy/debian/control >$tree/DEBIAN/control
	(cd $tree && find usr -type f | sort | xargs md5sum >DEBIAN/md5sums)
	chmod -R u=rwX,go=rX,a-s $tree
	TZ=UTC find $tree -exec touch -d "$(TZ=UTC git log -1 --format=%cd --date=format-local:%Y-%m-%dT%H:%M:%S)" {} +
	# Not compressed, because two versions of a compressor can give different bytes.
	dpkg-deb --root-owner-group -Znone --build $tree "dist/lanternwall-linux-$1.deb" >/dev/null
	rm -r $tree
}

# build FOLDER builds in a fresh clone, so that no file that git ignores can get in.
build() {
	git clone --quiet --no-checkout --config core.autocrlf=false "$root" "$1"
	cd "$1"
	git checkout --quiet --detach "$commit"
	mkdir dist
	echo "building the client for browsers" >&2
	go run -trimpath ./internal/ui/browser/pack
	go build -tags packaged -trimpath -o bin/lanternwall ./cmd/lanternwall
	for shell in bash zsh fish powershell; do
		bin/lanternwall completion $shell >dist/lanternwall-completion.$shell
	done
	if [ -n "$federation" ]; then
		# Stores take only numbers, and each upload must have a higher one: the day and minute of the commit.
		day=$(TZ=UTC git log -1 --format=%cd --date=format-local:%Y.%m.%d | sed 's/\.0/./g')
		bin/lanternwall newsroom extension --federation "$federation" --door "$door" --out dist \
			--version "$day.$((SOURCE_DATE_EPOCH % 86400 / 60))" >/dev/null
	fi
	if [ -n "$card" ]; then
		bin/lanternwall newsroom page --federation "$federation" --card "$card" --out dist/lanternwall-page >/dev/null
	fi
	for platform in $platforms; do
		os=${platform%/*} arch=${platform#*/}
		for program in lanternwall lanternwall-source; do
			name=$program-$os-$arch
			[ "$os" != windows ] || name=$name.exe
			echo "building $name" >&2
			GOOS=$os GOARCH=$arch go build -tags packaged -buildvcs=true -trimpath -ldflags='-s -w' -o "dist/$name" "./cmd/$program"
		done
		case $packages/$platform in true/linux/amd64 | true/linux/arm64) package "$arch" ;; esac
	done
	cd dist
	find lanternwall-* -type f | sort | xargs $sum >SHA256SUMS
}

rm -rf dist
(umask 022 && export TZ=UTC; build "$work/first")
if $twice; then
	echo "and again, from nothing" >&2
	(umask 077 && export TZ=XXX-14 GOCACHE="$work/cache"; build "$work/the-second")
	diff "$work/first/dist/SHA256SUMS" "$work/the-second/dist/SHA256SUMS" >&2 ||
		refuse "two builds of one commit differ in the files above: find out why before you release it"
	echo "the two builds are the same" >&2
fi
mv "$work/first/dist" dist
cat dist/SHA256SUMS
[ -n "$federation" ] || echo "release.sh: extensions are for one federation, so there are none: add --federation FILE if you want them" >&2
