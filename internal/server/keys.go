package server

import "context"

// keyFiles is the [round.Keyring].
type keyFiles struct{ *server }

func (k keyFiles) Public(ctx context.Context, serial uint64) (key []byte, err error) {
	err = k.persist(ctx, func() (err error) {
		key, err = k.keys.Public(serial)
		return err
	})
	return key, err
}

func (k keyFiles) Erase(ctx context.Context, newest uint64, named [][]byte) error {
	return k.persist(ctx, func() error { return k.keys.Erase(newest, named) })
}
