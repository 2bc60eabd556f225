package order

import "testing"

func TestSmoke(t *testing.T) {
	c := started(t, all...)
	c.stop(1, 2)
	c.commit(3, 4, 5, 6, 7)
	c.wipe(3)
	c.start(3)
	c.commit(3, 4, 5, 6, 7)
	c.outlive(5, 3, 4, 5, 6, 7)
	c.start(1, 2)
	c.commit(all...)
	c.stop(all...)
	c.start(all...)
	c.commit(all...)
}
