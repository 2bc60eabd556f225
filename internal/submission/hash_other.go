//go:build !amd64 || purego

package submission

func (r *hashRow) hash() { r.hashGeneric() }

func stepChains(roots []Root, rounds uint64) { stepRow(roots, rounds) }
