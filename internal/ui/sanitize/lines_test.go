package sanitize

import "testing"

func TestALineBreakKeepsItsLinesApart(t *testing.T) {
	for in, want := range map[string]string{
		"شركة ACME\n500 موظف": "شركة ACME↵\u200f500 موظف",
		"from שלום\nעולם":     "from שלום↵\u200eעולם",
		"١٢\n٣٤":              "١٢↵\u200e٣٤",
		"\x01א\nב":            "<U+0001>א↵\u200eב",
		"one\n2":              "one↵2",
	} {
		if got := Text(in); got != want {
			t.Errorf("Text(%+q) = %+q, want %+q", in, got, want)
		}
	}
}
