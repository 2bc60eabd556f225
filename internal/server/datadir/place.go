package datadir

import "context"

// InPlace fails with durable.ErrGone if the folder's path leads elsewhere than when it was locked.
func (d *Dir) InPlace() error { return d.claim.Check() }

// Retry is [Retrier.Retry] for a change to the folder. It neither starts nor succeeds unless the folder is in place.
func (d *Dir) Retry(ctx context.Context, change func() error) error {
	err := d.Retrier.Retry(ctx, func() error {
		if err := d.InPlace(); err != nil {
			return err
		}
		return change()
	})
	if err != nil {
		return err
	}
	return d.Retrier.Retry(ctx, d.InPlace) // apart, so that a change that has been made is not made twice
}
