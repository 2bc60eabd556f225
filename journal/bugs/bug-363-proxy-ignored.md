# A proxy setting could be passed over

## How it showed

With a `%` in the password of `HTTP_PROXY`, or a carriage return after it, `read` connected directly and said nothing. Looking for more of the kind found four:
only `HTTP_PROXY` set and a server on HTTPS; only `ALL_PROXY` set; `--proxy "$TOR"` with the variable unset; and `join` or `client` with a proxy in the environment, which they never read.

## Cause

Go takes a setting that it cannot parse for no setting. An empty flag looked like no flag.

## Fix

`envproxy` refuses a malformed setting without quoting it, and lets any one setting cover both schemes. A `bulletin.Reader` fails at once, where it would otherwise wait for ever.
`join` and `client` refuse an empty `--proxy`. They also refuse to connect directly while the environment names a proxy, until `--proxy` says what is meant. The folder remembers the answer.

A client could have taken its proxy from the environment instead. But a start from another shell would then go direct, and an HTTP proxy is of no use to it.
Commands that reach only this machine are not stopped: a slip must not stand in the way of `post --cancel`.

## Cost

A client that runs beside an office's `HTTP_PROXY` needs `--proxy none` once. While such a variable is set, a locked folder is unlocked twice at a start.

## Tests

Those of `internal/sys/envproxy`, `TestNoCommandPassesOverAProxySetting` and `TestASlipInTheProxySettingStopsEveryCall`.
