//go:build !amd64 || purego

package gf

func addStreamSIMD(dst []byte, key *[32]byte) (done bool) { return }
