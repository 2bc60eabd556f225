package main

import (
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/drill"
	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/run"
	"github.com/lanternwall/lanternwall/drill/swarm"
)

func swarmCommand() *cobra.Command {
	var (
		dir, out  string
		slice, of int
	)
	c := &cobra.Command{
		Use:   "swarm --run DIR --slice I --of N --out DIR",
		Short: "Host one slice of the clients of a drill on many machines",
		Args:  cobra.NoArgs,
		RunE: func(c *cobra.Command, _ []string) error {
			name := "swarm" + strconv.Itoa(slice)
			return drill.RunPart(dir, out, name, func(r *run.Run, recorder *history.Recorder) error {
				return swarm.Run(c.Context(), r, slice, of, recorder)
			})
		},
	}
	partFlags(c, &dir, &out)
	c.Flags().IntVar(&slice, "slice", 0, "which slice, from 0")
	c.Flags().IntVar(&of, "of", 1, "how many slices there are")
	return c
}
