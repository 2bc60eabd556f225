package cli

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/ui/page"
)

func clientCommand() *cobra.Command {
	var flags clientFlags
	var listen string
	cmd := &cobra.Command{
		Use:   "client",
		Short: "Take part in every round, and serve a page to read and post",
		Long: "Take part in every round, with a post or without, and serve a page on this machine to read\n" +
			"and post. Leave it running: someone who connects only to post is not hidden.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			overwriteFreedMemory()
			DetachOutput(cmd, false, slog.LevelInfo)
			out := cmd.OutOrStdout()
			onChange := func(s string) { fmt.Fprintln(out, time.Now().Format(time.TimeOnly), s) }
			ready := func(url string) {
				fmt.Fprintf(out, "Read and post at %s\nKeep that address to yourself.\n", url)
				if outputIsTerminal() {
					go page.FollowWait(cmd.Context(), url, onChange)
				} else {
					fmt.Fprintln(out, "A newcomer's posts wait for a while. Only the page and a terminal show how long.")
				}
			}
			return flags.unlock(cmd.Context(), func(passphrase string) error {
				if err := flags.checkProxy(passphrase); err != nil {
					return err
				}
				cfg := client.Config{Passphrase: passphrase, Proxy: flags.proxy, WebSocket: flags.webSocket}
				return page.RunWatched(cmd.Context(), flags.home, listen, cfg, ready, onChange)
			})
		},
	}
	flags.add(cmd)
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:0",
		"loopback `address` of the page; port 0 takes any that is free")
	return cmd
}

// overwriteFreedMemory starts the program again, in place, with the runtime told
// to overwrite freed memory. Otherwise the standard library's copies of old keys
// would open a seized client's earlier packets (journal/sealing.md). Where that
// cannot be done, as on Windows, the client runs as it is.
func overwriteFreedMemory() {
	const setting = submission.EraseGODEBUG
	old := os.Getenv("GODEBUG")
	program, err := os.Executable()
	if err != nil || strings.HasSuffix(old, setting) {
		return
	}
	if os.Setenv("GODEBUG", strings.TrimPrefix(old+","+setting, ",")) == nil {
		syscall.Exec(program, os.Args, os.Environ())
	}
}

func lockCommand() *cobra.Command {
	var flags clientFlags
	var newFile string
	cmd := &cobra.Command{
		Use:   "lock",
		Short: "Set or change the passphrase of a client's folder",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := os.Stat(flags.home); err != nil {
				return client.ErrNotJoined
			}
			dir, err := client.OpenDir(flags.home)
			if err != nil {
				return err
			}
			defer dir.Close()
			return flags.unlock(cmd.Context(), func(current string) error {
				if _, err := client.Open(client.Config{Folder: dir, Passphrase: current}); err != nil {
					return err
				}
				next, err := newPassphrase(cmd.Context(), newFile)
				if err == nil {
					err = client.SetPassphrase(dir, current, next)
				}
				if err == nil {
					fmt.Fprintln(cmd.OutOrStdout(), "The folder is locked. Nobody can recover a forgotten passphrase.")
				}
				return err
			})
		},
	}
	flags.addHome(cmd)
	cmd.Flags().StringVar(&flags.passphraseFile, "passphrase-file", "", "read the present passphrase from this `file`")
	cmd.Flags().StringVar(&newFile, "new-passphrase-file", "", "read the new passphrase from this `file`")
	return cmd
}

// clientFlags are the flags that the source's commands share.
type clientFlags struct {
	home, proxy, passphraseFile string
	webSocket                   bool
}

func (f *clientFlags) addHome(cmd *cobra.Command) {
	config, _ := os.UserConfigDir() // failing that, the working folder
	cmd.Flags().StringVar(&f.home, "home", filepath.Join(config, "lanternwall", "client"), "the client's `folder`")
}

func (f *clientFlags) add(cmd *cobra.Command) {
	f.addHome(cmd)
	// Both are off by default: see [client.Config.Proxy] with journal/bugs/bug-24-source-traces.md, and
	// [client.Config.WebSocket] with journal/browser.md.
	cmd.Flags().StringVar(&f.proxy, "proxy", "",
		"send everything through this `URL`, such as socks5://127.0.0.1:9050 for Tor; remembered until it is set to none")
	cmd.Flags().BoolVar(&f.webSocket, "websocket", false,
		"reach the servers through their web ports, where only port 443 is open")
	cmd.Flags().StringVar(&f.passphraseFile, "passphrase-file", "", "read the folder's passphrase from this `file`")
}
