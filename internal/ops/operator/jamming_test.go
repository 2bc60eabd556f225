package operator

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
)

func TestOnlyAYesAcceptsWholeTables(t *testing.T) {
	for typed, want := range map[string]error{"y\nYes\n": nil, "no\nyes\n": ErrJammingNotAccepted, "": ErrJammingNotAccepted} {
		if err := ConfirmTables(t.Context(), strings.NewReader(typed), io.Discard, federation.Whole); err != want {
			t.Errorf("%q: %v", typed, err)
		}
	}
	silent, keyboard := io.Pipe()
	defer keyboard.Close()
	interrupted, cancel := context.WithCancel(t.Context())
	cancel()
	for tables, want := range map[federation.Tables]error{federation.Whole: ErrJammingNotAccepted, federation.Factored: nil} {
		if err := ConfirmTables(interrupted, silent, io.Discard, tables); err != want {
			t.Errorf("%s: %v", tables, err)
		}
	}
}
