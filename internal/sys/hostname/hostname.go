// Package hostname tells whether what an operator typed can stand for a machine.
package hostname

import (
	"net/netip"
	"regexp"
	"strings"
)

var labels = regexp.MustCompile(`^([A-Za-z0-9_-]{1,63}\.)*([A-Za-z0-9_-]{1,63})\.?$`)

// IsName reports whether host is a name. One that ends in a number is a mistyped IP address.
func IsName(host string) bool {
	match := labels.FindStringSubmatch(host)
	return match != nil && len(host) <= 254 && strings.Trim(match[2], "0123456789") != ""
}

// CanBeDialled reports whether host is a name, or the IP address of one machine.
func CanBeDialled(host string) bool {
	ip, err := netip.ParseAddr(host)
	if err != nil {
		return IsName(host)
	}
	return ip.IsGlobalUnicast() || ip.IsLoopback() || ip.IsLinkLocalUnicast()
}
