package bulletin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/envproxy"
	"github.com/lanternwall/lanternwall/record"
)

type request struct {
	number       uint64
	latest, wait bool
}

func (req request) path() string {
	switch {
	case req.latest:
		return "/api/v1/rounds/latest.bin"
	case req.wait:
		return fmt.Sprintf("/api/v1/rounds/%d.bin?wait=%d", req.number, int(longPollWait.Seconds()))
	}
	return fmt.Sprintf("/api/v1/rounds/%d.bin", req.number)
}

// A result has a verified round, or an error: a *NotPublishedError if the server says that it
// does not have the round.
type result struct {
	source int
	round  *record.Round
	err    error
	took   time.Duration // for the reply's body, which shows how slow the line is
}

// maybeOutdatedError wraps a failure that a later era of the federation would explain.
type maybeOutdatedError struct{ error }

func (e maybeOutdatedError) Unwrap() error { return e.error }

func (r *Reader) query(ctx context.Context, source int, req request) result {
	base, era := r.url(source), r.Federation().Era()
	b, took, err := r.get(ctx, base, req.path(), func(body io.Reader) ([]byte, error) { return r.readRound(ctx, base, body) })
	var round *record.Round
	if err == nil {
		round, err = r.verify(b, req)
	}
	if _, ok := errors.AsType[maybeOutdatedError](err); ok {
		r.learnFrom(ctx, base)
		if r.Federation().Era() > era {
			return r.query(ctx, source, req)
		}
	}
	if err != nil && !errors.Is(err, ErrNotPublished) {
		if r.OnError != nil && ctx.Err() == nil {
			r.OnError(base, err)
		}
		err = fmt.Errorf("%s: %w", base, err)
	}
	return result{source, round, err, took}
}

// queryAfter sends the result of a query that begins after a pause, unless ctx ends first.
func (r *Reader) queryAfter(ctx context.Context, pause time.Duration, source int, req request, results chan<- result) {
	select {
	case <-time.After(pause):
		results <- r.query(ctx, source, req)
	case <-ctx.Done():
	}
}

func (r *Reader) verify(b []byte, req request) (*record.Round, error) {
	round, err := record.ParseRound(b)
	if err != nil {
		return nil, err
	}
	if !req.latest && round.Number != req.number {
		return nil, fmt.Errorf("sent round %d in place of round %d", round.Number, req.number)
	}
	// A mirror passes these rounds on, so every signature in them must be good.
	if _, err := round.VerifyForLog(r.Federation()); err != nil {
		return nil, maybeOutdatedError{err}
	}
	return round, nil
}

var errBehind = errors.New("answered with HTTP status 503: it lacks the round, and is not sure that it is up to date")

// maxHeaders limits a response's headers, in bytes. The 10 MB that Go allows take 200 MB to parse.
const maxHeaders = 64 << 10

// defaultTransport is much like [http.DefaultTransport], but for that limit, and that it passes over no proxy.
// It speaks only HTTP/1.1, in which a request that times out ends its connection. HTTP/2 would use a dead one again.
var defaultTransport http.RoundTripper = &http.Transport{
	Proxy: envproxy.For, DialContext: (&net.Dialer{Timeout: requestTimeout}).DialContext,
	TLSHandshakeTimeout: requestTimeout, IdleConnTimeout: 3 * requestTimeout, MaxResponseHeaderBytes: maxHeaders,
}

// checkProxy fails if the Reader's own transport could make no request, however long it tried.
func (r *Reader) checkProxy() (err error) {
	if r.Transport == nil {
		_, err = envproxy.Check()
	}
	return err
}

// A bodyReader takes what it will of a response's body.
type bodyReader func(io.Reader) ([]byte, error)

// upTo reads at most one byte over limit.
func upTo(limit int) bodyReader {
	return func(body io.Reader) ([]byte, error) { return io.ReadAll(io.LimitReader(body, int64(limit)+1)) }
}

// get returns the body at a source's path, and how long the body took.
func (r *Reader) get(ctx context.Context, base, path string, read bodyReader) ([]byte, time.Duration, error) {
	if err := r.paused(base); err != nil {
		return nil, 0, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(requestTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, base+path, nil)
	if err != nil {
		return nil, 0, err
	}
	// Or the transport would ask for gzip, and inflate a stream that may hold nothing but padding.
	request.Header.Set("Accept-Encoding", "identity")
	client := http.Client{
		Transport:     cmp.Or(r.Transport, defaultTransport),
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	response, err := client.Do(request)
	if wrapper, ok := errors.AsType[*url.Error](err); ok {
		err = wrapper.Err // the caller names the server
	}
	if err != nil {
		return nil, 0, err
	}
	defer response.Body.Close()
	defer context.AfterFunc(ctx, func() { response.Body.Close() })() // after a 101, the transport no longer heeds ctx
	if response.StatusCode == http.StatusOK {
		// All the sources may be sending at once, and then each has only its share of the line.
		body, began := watchedBody{response.Body, timer, time.Duration(r.sources) * requestTimeout}, time.Now()
		b, err := read(body)
		return b, time.Since(began), err
	}
	io.CopyN(io.Discard, response.Body, maxHeaders) // so that the connection can be used again
	return nil, 0, r.notePause(base, response.Header, refusal(response))
}

// refusal says why a response has nothing to read.
func refusal(response *http.Response) error {
	switch response.StatusCode {
	case http.StatusNotFound:
		// The 404 must be a bulletin's. A wrong address can give one, and a proxy can for all seven servers.
		seconds, err := strconv.ParseUint(response.Header.Get("Lanternwall-Age"), 10, 16)
		if err != nil {
			return errors.New("answered with HTTP status 404: no bulletin is at that address")
		}
		return &NotPublishedError{time.Duration(seconds) * time.Second}
	case http.StatusServiceUnavailable:
		if response.Header.Get("Lanternwall-Age") != "" {
			return unsureError{errBehind}
		}
		return unsureError{errors.New("answered with HTTP status 503: it is busy, or not sure that it is up to date")}
	case http.StatusTooManyRequests:
		return unsureError{errors.New("answered with HTTP status 429: it is busy")}
	case http.StatusGone:
		return maybeOutdatedError{errors.New("it has no seat in the federation")}
	}
	return fmt.Errorf("answered with HTTP status %d", response.StatusCode)
}

// A watchedBody lets its timer run out only if nothing arrives. No reader can skip a round, so no
// line may be too slow. A liar that drips is not cut off, but overtaken by the other sources.
type watchedBody struct {
	body    io.Reader
	timer   *time.Timer
	silence time.Duration
}

func (w watchedBody) Read(p []byte) (int, error) {
	w.timer.Reset(w.silence)
	return w.body.Read(p)
}
