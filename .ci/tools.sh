# Sourced by .ci/run: installs what the tests need.

have() { command -v "$1" >/dev/null; }

install_tools() {
	local packages=()
	have chromium || packages+=(chromium)
	have firefox-esr || packages+=(firefox-esr) # the only stable Firefox that takes an unsigned extension
	have dbus-daemon || packages+=(dbus-daemon) # to tell Chromium of sleep
	have npm || packages+=(npm)
	have microsocks || packages+=(microsocks)
	have systemd-analyze || packages+=(systemd)
	have gcc || packages+=(gcc libc6-dev) # for the race detector
	have taskset || packages+=(util-linux)
	have pgrep || packages+=(procps)
	/usr/bin/python3 -c 'import feedparser' 2>/dev/null || packages+=(python3-feedparser)

	if ((${#packages[@]})) || ! have promtool || ! have nginx || ! have pebble; then
		apt-get -qq -o Acquire::Retries=3 update
	fi
	if ((${#packages[@]})); then
		DEBIAN_FRONTEND=noninteractive apt-get -qq -o Acquire::Retries=3 install --no-install-recommends "${packages[@]}"
	fi
	if ! have promtool; then
		# Unpacked and not installed, because installing starts a Prometheus server.
		local package=prometheus
		[[ -z $(apt-cache search --names-only '^promtool$') ]] || package=promtool # from Debian 13 on
		mkdir -p "$out/tools"
		(cd "$out/tools" && apt-get -qq -o Acquire::Retries=3 download "$package" && dpkg-deb -x ./*.deb .)
		PATH=$PATH:$out/tools/usr/bin
	fi
	promtool --version >/dev/null
	if ! have nginx; then
		# Unpacked too, because installing starts a web server.
		have openssl || DEBIAN_FRONTEND=noninteractive apt-get -qq -o Acquire::Retries=3 install --no-install-recommends openssl # for its library
		mkdir -p "$out/nginx"
		(cd "$out/nginx" && apt-get -qq -o Acquire::Retries=3 download nginx && dpkg-deb -x ./*.deb .)
		PATH=$PATH:$out/nginx/usr/sbin
	fi
	nginx -v 2>/dev/null
	if ! have pebble; then
		# A certificate authority for tests. Unpacked, so that nothing is started.
		mkdir -p "$out/pebble"
		(cd "$out/pebble" && apt-get -qq -o Acquire::Retries=3 download pebble && dpkg-deb -x ./*.deb .)
		PATH=$PATH:$out/pebble/usr/bin
	fi
	(cd internal/ui/browsertest && npm ci --silent --ignore-scripts --no-audit --no-fund) # axe-core, by its hash
	go mod download
}
