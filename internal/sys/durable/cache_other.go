//go:build !linux

package durable

func dropCache(uintptr) {}
