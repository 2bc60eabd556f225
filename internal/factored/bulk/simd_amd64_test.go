//go:build !purego

package bulk

import "testing"

func TestThePlainPath(t *testing.T) {
	defer func(was bool) { useGFNI = was }(useGFNI)
	useGFNI = false
	TestAgainstTheSlowReferences(t)
}
