package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestPostRefusesWhatItWouldIgnoreOrMisread(t *testing.T) {
	const accepted = "no client is running"
	for args, want := range map[string]string{
		"--cancel draft":      "every post that is waiting",
		"--kept draft":        "takes no text",
		"--cancel --no-wait":  "none of the others",
		"--kept --crowd 1000": "none of the others",
		"--no-wait false":     "takes no value",
		"--no-wait No":        "takes no value",
		"--no-wait -- false":  accepted,
		"false":               accepted,
		"--no-wait news":      accepted,
	} {
		err := run(append([]string{"post", "--home", t.TempDir()}, strings.Fields(args)...)...)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("post %s: %v", args, err)
		}
	}
}

func TestADashMeansTheInput(t *testing.T) {
	cmd := new(cobra.Command)
	cmd.SetContext(t.Context())
	cmd.SetIn(strings.NewReader("the ferry logs"))
	if text, err := argumentOrInput(cmd, []string{"-"}, nil); text != "the ferry logs" || err != nil {
		t.Errorf("got %q, %v", text, err)
	}
}

func TestBrokenUTF16IsRefused(t *testing.T) {
	for _, input := range []string{"\xff\xfea\x00b", "\xff\xfea\x00\x00\xd8b\x00"} {
		cmd := new(cobra.Command)
		cmd.SetContext(t.Context())
		cmd.SetIn(strings.NewReader(input))
		if text, err := argumentOrInput(cmd, nil, nil); err == nil {
			t.Errorf("%q was read as %q", input, text)
		}
	}
}

func TestANewPassphraseCanBeTyped(t *testing.T) {
	for file, ok := range map[string]bool{
		"cedar stone\triver lampé\n":               true,
		"cedar\nstone\nriver\nlamp\n":              false,
		"cedar stone\rriver lamp":                  false,
		"cedar stone river lamp\xe9":               false,
		"c\x00e\x00d\x00a\x00r\x00 \x00s\x00t\x00": false,
	} {
		if _, err := newPassphrase(t.Context(), saved(t, []byte(file))); (err == nil) != ok {
			t.Errorf("%q: %v", file, err)
		}
	}
}
