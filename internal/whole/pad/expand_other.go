//go:build !amd64 || purego

package pad

func expand(tiles []tile, key *[32]byte) { expandPlain(tiles, key) }
