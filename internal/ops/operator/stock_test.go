package operator

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestOnlyAStockThatWasWrittenIsListed(t *testing.T) {
	fed, order := federationtest.New(federationtest.Options{}).Federation, StockOrder{Home: t.TempDir(), Out: t.TempDir(), Count: 3, Offline: true}
	must.Get(InitNewsroom(order.Home, "The Paper"))
	must.Get(0, os.MkdirAll(filepath.Join(order.Out, "1-3.stock", "in the way"), 0o700))
	if _, _, err := MakeStock(t.Context(), fed, order); err == nil {
		t.Fatal("the first stock was written")
	}
	if _, _, err := MakeStock(t.Context(), fed, order); err != nil {
		t.Fatal(err)
	}
	if listed := must.Get(readStocks(order.Home)); !slices.Equal(listed, []ledger.SerialRange{{First: 4, Last: 6}}) {
		t.Errorf("the stocks are %v", listed)
	}
}
