// Lanternwall-source is the part of the lanternwall command that a source or a
// reader needs. It links no server, so this and what it imports is all the code
// that runs on a source's machine. Its messages, like the guides, call it
// lanternwall: install it under that name.
package main

import "github.com/lanternwall/lanternwall/cmd/internal/cli"

func main() {
	cli.Main(cli.Root("This is the small program, for sources and readers. " +
		"Servers, mirrors and the demo need the full one."))
}
