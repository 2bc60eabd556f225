// Package tomlfile decodes the files that operators edit by hand. Its errors quote the file, so it is not for secrets.
package tomlfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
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
	var asWritten any
	if err == nil {
		err = toml.Unmarshal(text, &asWritten)
	}
	return cmp.Or(err, checkSpellings(asWritten))
}

// checkSpellings refuses two names that differ only in case. The decoder takes both for one setting, and keeps the last.
func checkSpellings(value any) (err error) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			err = cmp.Or(err, checkSpellings(item))
		}
	case map[string]any:
		spellings := map[string]string{}
		for _, name := range slices.Sorted(maps.Keys(value)) {
			lower := strings.ToLower(name)
			if other, twice := spellings[lower]; twice {
				return fmt.Errorf("it has both %s and %s: write each as %s", other, name, lower)
			}
			spellings[lower], err = name, cmp.Or(err, checkSpellings(value[name]))
		}
	}
	return err
}
