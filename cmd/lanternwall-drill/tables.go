package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/federation"
)

func tablesFlag(c *cobra.Command) {
	c.Flags().String("tables", "", "use this `KIND` of table, factored or whole, whatever the workload says")
}

// loadWorkload reads a workload for a command that has the [tablesFlag].
func loadWorkload(c *cobra.Command, path string) (*workload.Workload, error) {
	w, err := workload.Load(path)
	if err != nil {
		return nil, err
	}
	w.Tables = cmp.Or(federation.Tables(c.Flag("tables").Value.String()), w.Tables)
	return w, w.Tables.Validate()
}
