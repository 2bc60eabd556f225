package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation/federationtest"
)

// A program that takes part in every round, and posts once. To run it, point
// $CLIENT_HOME at a folder made by "lanternwall join", or by [client.Join].
func Example() {
	dir, err := client.OpenDir(os.Getenv("CLIENT_HOME"))
	if err != nil {
		log.Fatal(err)
	}
	defer dir.Close()

	c, err := client.Open(client.Config{Folder: dir, OnEvent: func(e client.Event) {
		switch e.Kind {
		case client.Saved:
			fmt.Println("saved by servers", e.Servers)
		case client.Retry:
			fmt.Println("retrying:", e.Why)
		case client.Kept: // ask its owner, and then call SendAgain or Cancel
			fmt.Println("not sent:", e.Why)
		case client.Published:
			fmt.Println("published in round", e.Round)
		}
	}})
	if err != nil {
		log.Fatal(err)
	}
	// It waits for a crowd, and for a random time. Config.Guards can turn that off.
	if _, err := c.Post("The report was ready in March."); err != nil {
		log.Fatal(err)
	}

	// Keep running after the post is out. Leaving then would give its author away.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := c.Run(ctx); err != nil {
		log.Fatal(err)
	}
}

// A post waits in the folder, across restarts, until it is seen published. Here
// no server is running, so it waits for good.
func ExampleClient_Post() {
	fed := federationtest.New(federationtest.Options{})
	cfg := client.Config{Folder: new(client.Memory), Passphrase: "seven lanterns on a wall"}
	if err := client.Create(cfg, fed.Federation, fed.Invite(1)); err != nil {
		log.Fatal(err)
	}
	c, err := client.Open(cfg)
	if err != nil {
		log.Fatal(err)
	}
	_, err = c.Post("")
	fmt.Println(err)
	c.Post("The report was ready in March.")

	ctx, stop := context.WithCancel(context.Background())
	stop()
	if err := c.Run(ctx); err != nil {
		log.Fatal(err)
	}

	if c, err = client.Open(cfg); err != nil {
		log.Fatal(err)
	}
	fmt.Println("waiting:", c.Waiting()[0].Text)
	// Output:
	// the post is empty: write something first
	// waiting: The report was ready in March.
}
