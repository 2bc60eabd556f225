// Pack builds the client for browsers, so that a program built with the tag "packaged" can carry it.
package main

import (
	"context"
	"log"

	"github.com/lanternwall/lanternwall/internal/ui/browser"
)

func main() {
	if err := browser.Package(context.Background()); err != nil {
		log.Fatal(err)
	}
}
