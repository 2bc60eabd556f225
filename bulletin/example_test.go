package bulletin_test

import (
	"context"
	"fmt"
	"log"
	"net/http/httptest"
	"os"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func Example() {
	// In your program: fed, err := federation.Load("federation.toml")
	fed, stop := exampleFederation()
	defer stop()

	for round, err := range bulletin.NewReader(fed).Follow(context.Background(), 0) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println("round", round.Number, round.Outcome, "by", round.Signers())
		for _, post := range round.Posts {
			fmt.Printf("  %q\n", post.Text) // quoted: a post may hold anything
		}
		if round.Number == 1 {
			break
		}
	}
	// Output:
	// round 0 published by [1 2 3 4 5]
	//   "The tender was decided before it opened."
	// round 1 published by [1 2 3 4 5]
	//   "Ask for the second set of minutes."
}

// exampleFederation serves a bulletin of two rounds on loopback.
func exampleFederation() (fed *federation.Federation, stop func()) {
	rounds := recordtest.New(federationtest.New(federationtest.Options{}))
	fed = rounds.Federation.Federation
	dir, err := os.MkdirTemp("", "bulletin")
	if err != nil {
		log.Fatal(err)
	}
	a, err := archive.Open(dir, fed)
	if err != nil {
		log.Fatal(err)
	}
	for _, text := range []string{"The tender was decided before it opened.", "Ask for the second set of minutes."} {
		if err := a.Append(rounds.Publish(text)); err != nil {
			log.Fatal(err)
		}
	}
	server := httptest.NewServer(web.Handler(federation.NewDirectory(fed).Federation, a, web.Options{}))
	for i := range fed.Servers {
		fed.Servers[i].URL = server.URL
	}
	return fed, func() { server.Close(); a.Close(); os.RemoveAll(dir) }
}
