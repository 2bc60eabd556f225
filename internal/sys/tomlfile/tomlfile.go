// Package tomlfile decodes the files that operators edit by hand. Its errors quote the file, so it is not for secrets.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// Decode fills in file, and refuses any setting that it lacks. An error names the line at fault.
func Decode(text []byte, file any) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(file)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		name := strings.Join(unknown.Errors[0].Key(), ".")
		if strings.Contains(name, ".") {
			name += "; a line belongs to the [heading] above it"
		}
		return fmt.Errorf("line %d: there is no setting called %s", line, name)
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		lines := bytes.Split(text, []byte("\n"))
		cause, _, _ := strings.Cut(strings.TrimPrefix(bad.Error(), "toml: "), " into ") // the rest names Go's types
		return fmt.Errorf("line %d, %#.80q: %s; a setting comes once, with text in straight quotes, and a number, true or false in none",
			line, bytes.TrimSpace(lines[min(line, len(lines))-1]), cause)
	}
	return err
}
