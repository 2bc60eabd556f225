package main

import (
	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/drill"
)

func mergeCommand() *cobra.Command {
	var out string
	c := &cobra.Command{
		Use:   "merge WORKLOAD.json FOLDER... --out DIR",
		Short: "Join what the parts of a drill recorded, check it and report",
		Long: "Merge joins the files that the parts of a drill left in and below the given\n" +
			"folders, checks them against every promise, and writes the history and the report.\n" +
			"To check a history again when its parts are gone, give its file in place of a folder.",
		Args: cobra.MinimumNArgs(2),
		RunE: func(c *cobra.Command, args []string) error {
			w, err := loadWorkload(c, args[0])
			if err != nil {
				return err
			}
			result, err := drill.Merge(w, out, args[1:]...)
			if err != nil {
				return err
			}
			return printVerdict(c, result, out)
		},
	}
	tablesFlag(c)
	requiredFolder(c, &out, "out", "the folder for the history and the report")
	return c
}
