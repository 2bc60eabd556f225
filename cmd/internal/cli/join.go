package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/shell"
)

func joinCommand() *cobra.Command {
	var flags clientFlags
	var lock, read bool
	cmd := &cobra.Command{
		Use:   "join [INVITATION]",
		Short: "Set up a client, with an invitation from a newsroom",
		Long: "Set up a client, with an invitation from a newsroom. The invitation names the federation,\n" +
			"and the servers are checked against it. Without an argument, it is read from the input.",
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			invitation, err := argumentOrInput(cmd, args, askForInvitation)
			if err != nil {
				return err
			}
			if _, err := federation.ParseInvitation(invitation); err != nil {
				return err // before any folder is made
			}
			cfg := client.Config{Proxy: flags.proxy, WebSocket: flags.webSocket, Read: read}
			if flags.passphraseFile != "" || lock {
				if cfg.Passphrase, err = newPassphrase(cmd.Context(), flags.passphraseFile); err != nil {
					return err
				}
			}
			if err := flags.checkProxy(cfg.Passphrase); err != nil {
				return err
			}
			dir, err := client.OpenDir(flags.home)
			if err != nil {
				return err
			}
			defer dir.Close()
			cfg.Folder = dir
			if err := join(cmd, cfg, invitation); err != nil {
				return err
			}
			c, err := client.Open(cfg)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Joined %s.\nIts fingerprint is %s\n\n"+
				"Now start the client, and leave it running whether or not you have anything to post:\n"+
				"  lanternwall client --home %s\n",
				c.Federation().Name, c.Federation().Fingerprint(), shell.Quote(flags.home))
			return nil
		},
	}
	flags.add(cmd)
	// Both are off by default: see [client.Config.Passphrase] with journal/browser.md, and
	// [client.Config.Read] with journal/outbox.md.
	cmd.Flags().BoolVar(&lock, "passphrase", false, "ask for a passphrase to lock the folder with")
	cmd.Flags().BoolVar(&read, "read", false,
		"also fetch every round's posts, which takes more data; this cannot be changed later")
	return cmd
}

// askForInvitation reads until it has all of one, which a mail program may have wrapped.
func askForInvitation(ctx context.Context) (string, error) {
	for text, prompt := "", "Paste the invitation: "; ; {
		more, err := ask(ctx, prompt)
		if err != nil {
			return "", err
		}
		text += more
		for _, invitation := range []string{more, text} {
			if _, err = federation.ParseInvitation(invitation); err == nil {
				return invitation, nil
			}
		}
		fmt.Fprintln(screen(), "Not yet:", err)
		prompt = "Paste the invitation or its rest, or press Ctrl-C: "
	}
}

// join says what it is doing, and every few seconds that it has not given up.
func join(cmd *cobra.Command, cfg client.Config, invitation string) error {
	steps, done := make(chan string), make(chan error)
	cfg.OnJoin = func(step string) { steps <- step }
	go func() { done <- client.Join(cmd.Context(), cfg, invitation) }()
	reminder := time.Tick(5 * time.Second)
	for seen := map[string]bool{}; ; {
		select {
		case step := <-steps:
			if !seen[step] { // each new attempt goes through the same steps
				seen[step] = true
				fmt.Fprintf(cmd.ErrOrStderr(), "Step %d of 2: %s ...\n", len(seen), step)
			}
		case <-reminder:
			fmt.Fprintln(cmd.ErrOrStderr(), "  still trying; a slow network can take a minute or two")
		case err := <-done:
			return err
		}
	}
}
