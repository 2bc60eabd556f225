package operator

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"github.com/skip2/go-qrcode"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// CheckPage says what is wrong with the address of a newsroom's client for browsers.
// Without HTTPS, anyone on the network could change the page and read a post.
func CheckPage(page string) error {
	u, err := url.Parse(page)
	if err != nil || u.Host == "" || strings.ContainsAny(page, "# ") || !isSecure(u) {
		return errors.New("give --page as the address where you host the client for browsers, like https://join.example.org/")
	}
	return nil
}

// isSecure reports whether a URL uses HTTPS, or HTTP to this machine.
func isSecure(u *url.URL) bool {
	local := slices.Contains([]string{"localhost", "127.0.0.1"}, u.Hostname())
	return u.Scheme == "https" || u.Scheme == "http" && local
}

// WriteQR writes a link as a QR code in a PNG file, which is as secret as the link. It replaces no file.
func WriteQR(path, link string) error {
	if _, state, err := durable.Lstat(path); err != nil {
		return err
	} else if state == durable.Present {
		return fmt.Errorf("%s exists already, so give --qr an empty folder", path)
	}
	const pixelsPerSquare = 8
	picture, err := qrcode.Encode(link, qrcode.Medium, -pixelsPerSquare)
	if err == nil {
		err = durable.MkdirAll(filepath.Dir(path))
	}
	if err != nil {
		return err
	}
	return durable.WriteFile(path, picture)
}
