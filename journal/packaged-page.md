# A release carries the page

**Result.** A released program holds the client for browsers, compressed to 1.9 MB. `demo`, `door`, `newsroom page` and `newsroom extension` then need neither Go nor the source.

**The problem.** The packaged program could not make the page without a checkout. With one, building and compressing took 43 s on three cores.

| option | why not |
| --- | --- |
| commit the WebAssembly | Every change to the client would add 2 MB to the history, and a stale copy would go unnoticed |
| files in `/usr/share` | The programs for macOS and Windows, and the Docker image, are single files. A page could also outlive its program |
| embed whatever a folder holds | A developer who packed once would serve that old client ever after |
| embed under the tag `packaged` (chosen) | A program from `go install` must still build the page. It does, in a checkout |

Only the last was built. A door from `go install` compresses less, so that a restart does not take half a minute.

An extension is for one federation, so `release.sh` makes none without a federation's file. The package can write them later.

CI builds a program with the tag, and runs its demo with an empty `PATH`. Chromium joins at the door, and posts. CI does not run `release.sh`, which takes minutes.
The same test takes a real package with `-package`, and that is a step of each release.

A release for `linux/amd64`, with both extensions and a page, took 187 s on three cores. Its two builds were the same.
The first try failed: it numbered the extensions by the days since 1970, and their command takes no number over 9,999.
