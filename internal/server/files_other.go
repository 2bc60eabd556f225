//go:build !unix

package server

func openFiles() uint64 { return usualFiles }
