package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func eachCommand(cmd *cobra.Command, visit func(*cobra.Command)) {
	for _, sub := range cmd.Commands() {
		visit(sub)
		eachCommand(sub, visit)
	}
}

func TestNoFlagOfAnyCommandIsMisread(t *testing.T) {
	good := map[string]string{"string": "a", "stringArray": "a", "int": "0100", "uint64": "0100", "duration": "1s"}
	flags := 0
	eachCommand(program(), func(cmd *cobra.Command) {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			kind, name := f.Value.Type(), cmd.CommandPath()+" --"+f.Name
			if kind == "bool" {
				return
			}
			flags++
			parse := func(value string) (string, error) {
				fresh, _, _ := program().Find(strings.Fields(cmd.CommandPath())[1:])
				err := fresh.ParseFlags([]string{"--" + f.Name, value})
				return fresh.Flag(f.Name).Value.String(), err
			}
			if got, err := parse(good[kind]); err != nil || good[kind] == "0100" && got != "100" {
				t.Errorf("%s, a %s, makes %q of %q: %v", name, kind, got, good[kind], err)
			}
			if _, err := parse(""); (err == nil) != strings.Contains(f.Usage, "unless that is empty") {
				t.Errorf("%s, with an empty value: %v", name, err)
			}
			bad := []string{"--json"}
			if good[kind] != "a" {
				bad = append(bad, "-1", "-1s", "0x10", "1_000", "1,000", "1e3")
				if strings.Contains(f.Usage, "as before") {
					bad = append(bad, "0")
				}
			}
			for _, value := range bad {
				if got, err := parse(value); err == nil {
					t.Errorf("%s makes %q of %q", name, got, value)
				}
			}
		})
	})
	if flags < 100 {
		t.Errorf("only %d flags were tried", flags)
	}
}

func TestNoCommandIgnoresASpareArgument(t *testing.T) {
	eachCommand(program(), func(cmd *cobra.Command) {
		if !strings.Contains(cmd.Use, "...") && cmd.ValidateArgs([]string{"1", "2", "3"}) == nil {
			t.Errorf("%s takes three arguments", cmd.CommandPath())
		}
	})
}
