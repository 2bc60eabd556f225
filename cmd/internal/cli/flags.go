package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const mayBeEmpty, notZero = "may be empty", "not zero"

// MayBeEmpty marks a flag whose help gives an empty value a meaning.
func MayBeEmpty(cmd *cobra.Command, name string) {
	cmd.Flags().SetAnnotation(name, mayBeEmpty, nil)
}

// NotZero marks flags for which the command would take zero to mean that they were left out.
func NotZero(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cmd.Flags().SetAnnotation(name, notZero, nil)
	}
}

// makeStrict has cmd, and every command under it, refuse any value of a flag that it could misread.
func makeStrict(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if f.Value.Type() == "bool" {
			return
		}
		if f.DefValue == "0s" || f.DefValue == "[]" {
			f.DefValue = "" // the help leaves these out only for pflag's own types
		}
		f.Value = &strictValue{Value: f.Value, flag: f}
	})
	cmd.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
		if ours, ok := errors.AsType[flagError](err); ok {
			return ours // pflag would quote the value, which may hold a password
		}
		return err
	})
	for _, sub := range cmd.Commands() {
		makeStrict(sub)
	}
}

type flagError struct{ name, problem string }

func (e flagError) Error() string { return fmt.Sprintf("--%s %s", e.name, e.problem) }

type strictValue struct {
	pflag.Value
	flag *pflag.Flag
}

func (v *strictValue) Set(text string) error {
	refuse := func(problem string) error { return flagError{v.flag.Name, problem} }
	_, emptyHasMeaning := v.flag.Annotations[mayBeEmpty]
	switch {
	case strings.TrimSpace(text) == "" && !emptyHasMeaning: // as a variable that is not set gives
		return refuse("is empty, so nothing was done: give it a value")
	case strings.HasPrefix(text, "--"): // or without quotes
		return refuse("is followed by another flag, so nothing was done: give it a value")
	}
	isZero := false
	switch v.Type() {
	case "int", "uint64":
		n, err := strconv.ParseUint(text, 10, 63) // pflag would take 0100 for 64
		if err != nil {
			return refuse("takes a whole number: write it in plain digits, like 1000")
		}
		text, isZero = strconv.FormatUint(n, 10), n == 0
	case "duration":
		d, err := time.ParseDuration(text)
		if err != nil || d < 0 {
			return refuse("takes a length of time: write it with its unit, like 30s, 10m or 24h")
		}
		isZero = d == 0
	}
	if _, refused := v.flag.Annotations[notZero]; refused && isZero {
		return refuse("cannot be zero: give more, or leave it out")
	}
	return v.Value.Set(text)
}
