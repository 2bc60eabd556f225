// Package promise lets a goroutine in a browser wait for JavaScript.
package promise

import "syscall/js"

// Await waits until p is settled. It must not be called from a [js.Func].
func Await(p js.Value) (value js.Value, err error) {
	settled := make(chan struct{})
	onFulfilled := js.FuncOf(func(_ js.Value, args []js.Value) any {
		value = args[0]
		close(settled)
		return nil
	})
	defer onFulfilled.Release()
	onRejected := js.FuncOf(func(_ js.Value, args []js.Value) any {
		err = js.Error{Value: args[0]}
		close(settled)
		return nil
	})
	defer onRejected.Release()
	p.Call("then", onFulfilled, onRejected)
	<-settled
	return value, err
}
