package cli

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/page"
)

// TestMain lets the tests run this program in a terminal. Its command "got" prints what a prompt returns.
func TestMain(m *testing.M) {
	if os.Getenv("LANTERNWALL_TEST_TERMINAL") == "" {
		os.Exit(m.Run())
	}
	prompts := map[string]func(context.Context) (string, error){
		"post": askForPost, "invitation": askForInvitation,
		"new": func(ctx context.Context) (string, error) { return newPassphrase(ctx, "") },
		"kept": func(ctx context.Context) (string, error) {
			cmd := new(cobra.Command)
			cmd.SetContext(ctx)
			decision, err := askAboutKept(cmd)("a text", "why")
			return fmt.Sprint(decision == page.Erase), err
		},
		"unlock": func(ctx context.Context) (got string, err error) {
			err = new(clientFlags).unlock(ctx, func(passphrase string) error {
				got = passphrase
				return map[bool]error{false: client.ErrPassphrase}[passphrase == "the right one"]
			})
			return got, err
		},
	}
	Main(Root("", &cobra.Command{Use: "got", RunE: func(cmd *cobra.Command, args []string) error {
		got, err := prompts[args[0]](cmd.Context())
		fmt.Printf("got %+q\n", got)
		if len(args) > 1 { // as post waits for its round
			<-cmd.Context().Done()
		}
		return err
	}}))
}

// A terminal is a pseudo-terminal in which the program runs.
type terminal struct {
	*testing.T
	keyboard, line *os.File
	program        *exec.Cmd
	shown          string
	read           int // how much of shown has been waited for
}

func inTerminal(t *testing.T, args ...string) *terminal {
	t.Parallel()
	keyboard := must.Get(os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0))
	var number uint32
	must.Get(keyboard.SyscallConn()).Control(func(fd uintptr) {
		must.Get(0, unix.IoctlSetPointerInt(int(fd), unix.TIOCSPTLCK, 0))
		number = must.Get(unix.IoctlGetUint32(int(fd), unix.TIOCGPTN))
	})
	line := must.Get(os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|syscall.O_NOCTTY, 0))
	program := exec.CommandContext(t.Context(), os.Args[0], args...)
	program.Env = append(os.Environ(), "LANTERNWALL_TEST_TERMINAL=1", "TERM=xterm")
	program.Stdin, program.Stdout, program.Stderr = line, line, line
	program.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true}
	must.Get(0, program.Start())
	t.Cleanup(func() {
		program.Wait()
		keyboard.Close()
		line.Close()
	})
	return &terminal{T: t, keyboard: keyboard, line: line, program: program}
}

func (t *terminal) waitFor(text string) {
	t.Helper()
	t.keyboard.SetReadDeadline(time.Now().Add(time.Minute))
	for b := make([]byte, 4096); !strings.Contains(t.shown[t.read:], text); {
		n, err := t.keyboard.Read(b)
		if t.shown += string(b[:n]); err != nil {
			t.Fatalf("no %q in:\n%s", text, t.shown)
		}
	}
	t.read += strings.Index(t.shown[t.read:], text) + len(text)
}

func (t *terminal) answer(prompt, keys string) {
	t.Helper()
	t.waitFor(prompt)
	io.WriteString(t.keyboard, keys)
}

// ends checks that the program says so and ends, and leaves the terminal as it was, with nothing for a shell to read.
func (t *terminal) ends(saying string) {
	t.Helper()
	t.waitFor(saying)
	t.program.Wait()
	fd := int(t.line.Fd())
	if mode := must.Get(unix.IoctlGetTermios(fd, unix.TCGETS)).Lflag; mode&unix.ECHO == 0 || mode&unix.ICANON == 0 {
		t.Error("the terminal was not restored")
	}
	must.Get(term.MakeRaw(fd)) // so that a line with no end counts
	if left := must.Get(unix.IoctlGetUint32(fd, unix.TIOCINQ)); left > 0 {
		t.Errorf("%d bytes are left for the shell", left)
	}
}

const confirm = "is added to it: "

func TestAPastedPostIsShownWholeBeforeItGoes(t *testing.T) {
	for name, paste := range map[string]string{
		"plain": "one\rtw\u200bo\r", "with no last end": "one\rtw\u200bo", "from Windows": "\ufeffone\r\ntwo\r\n",
		"bracketed": "\x1b[200~one\ntw\u200bo\x1b[201~\r",
	} {
		t.Run(name, func(t *testing.T) {
			tty := inTerminal(t, "got", "post")
			tty.answer("Your post: ", paste)
			tty.waitFor("| one↵two\r\nInvisible characters removed: 1.")
			tty.answer(confirm, "send\r")
			tty.ends(`got "one\ntwo"`)
		})
	}
}

func TestPostAsksBeforeItLooksForTheClient(t *testing.T) {
	tty := inTerminal(t, "post", "--home", t.TempDir())
	tty.answer("Your post: ", "one\rtwo\r")
	tty.answer(confirm, "no\r")
	tty.ends("nothing was posted")
}

func TestAPasteDecidesNothingAboutAKeptPost(t *testing.T) {
	tty := inTerminal(t, "got", "kept")
	tty.answer("keep it: ", "send\rthe figures\r")
	tty.answer("keep it: ", "erase\r")
	tty.ends(`got "true"`)
}

// Each line comes only once the program has taken the one before for the whole.
func TestASlowPasteIsNotCutShort(t *testing.T) {
	slowtest.Mark(t)
	t.Run("post", func(t *testing.T) {
		tty := inTerminal(t, "got", "post")
		tty.answer("Your post: ", "one\rtw")
		for _, keys := range []string{"o\r", "\r", "yes\r", "send\r"} {
			tty.answer(confirm, keys)
		}
		tty.ends(`got "one\ntwo\n\nyes"`)
	})
	t.Run("too long", func(t *testing.T) {
		tty := inTerminal(t, "got", "post")
		tty.answer("Your post: ", strings.Repeat("é", 5000)+"\r")
		tty.waitFor("10000 bytes long: shorten it")
		for _, keys := range []string{"more\r", "send\r", "\x03the rest\r"} {
			tty.answer("start again: ", keys)
		}
		tty.ends("got \"\"")
	})
	t.Run("bracketed", func(t *testing.T) {
		tty := inTerminal(t, "got", "post")
		tty.waitFor("\x1b[?2004h")
		tty.answer("Your post: ", "\x1b[200~one\r")
		time.Sleep(3 * quiet)
		io.WriteString(tty.keyboard, "send\r\x1b[201~")
		tty.answer(confirm, "send\r")
		tty.ends(`got "one\nsend"`)
	})
	t.Run("invitation", func(t *testing.T) {
		fed := federationtest.New(federationtest.Options{})
		invitation := federation.Invite(fed.Federation, ed25519.NewKeyFromSeed(make([]byte, 32)), 1).String()
		tty := inTerminal(t, "got", "invitation")
		tty.answer("invitation: ", invitation[:72]+"\r")
		tty.answer("Ctrl-C: ", invitation[72:144]+"\r"+invitation[144:]+"\r")
		tty.ends(fmt.Sprintf(`got "%s\n%s\n%s\n"`, invitation[:72], invitation[72:144], invitation[144:]))
	})
	t.Run("new passphrase", func(t *testing.T) {
		tty := inTerminal(t, "got", "new")
		for _, keys := range []string{"secret and long enough\rsecret and long enough\r", "secret\r", "secret and long enough\r"} {
			tty.answer("or more): ", keys)
		}
		tty.answer("again: ", "secret but another\r")
		tty.answer("or more): ", "five words in a row\r")
		tty.answer("again: ", "five words in a row\r")
		tty.ends(`got "five words in a row"`)
		if strings.Contains(tty.shown, "secret") {
			t.Errorf("a passphrase was shown:\n%s", tty.shown)
		}
	})
	t.Run("passphrase", func(t *testing.T) {
		tty := inTerminal(t, "got", "unlock")
		for _, keys := range []string{"the right one\rand more", "a wrong one\r", "the right one\r"} {
			tty.answer("Passphrase: ", keys)
		}
		tty.ends(`got "the right one"`)
	})
}

func TestWhatComesAfterTheLastPromptDoesNotReachTheShell(t *testing.T) {
	tty := inTerminal(t, "got", "unlock", "and wait")
	tty.answer("Passphrase: ", "the right one\r")
	tty.answer("got ", "a late line\rand half")
	tty.waitFor("and half") // the terminal has them
	tty.program.Process.Signal(syscall.SIGTERM)
	tty.ends("")
}
