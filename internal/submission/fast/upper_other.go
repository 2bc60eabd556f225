//go:build !amd64 || purego

package fast

func leaveAVX() {}
