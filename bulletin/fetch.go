package bulletin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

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

// A result has a verified round, or an error: ErrNotPublished itself if the server says that it
// does not have the round.
type result struct {
	source int
	round  *record.Round
	err    error
}

// maybeOutdatedError wraps a failure that a later era of the federation would explain.
type maybeOutdatedError struct{ error }

func (e maybeOutdatedError) Unwrap() error { return e.error }

func (r *Reader) query(ctx context.Context, source int, req request) result {
	base, era := r.url(source), r.Federation().Era()
	round, err := r.fetch(ctx, base, req)
	if _, ok := errors.AsType[maybeOutdatedError](err); ok {
		r.learnFrom(ctx, base)
		if r.Federation().Era() > era {
			return r.query(ctx, source, req)
		}
	}
	if err != nil && err != ErrNotPublished {
		if r.OnError != nil && ctx.Err() == nil {
			r.OnError(base, err)
		}
		err = fmt.Errorf("%s: %w", base, err)
	}
	return result{source, round, err}
}

func (r *Reader) fetch(ctx context.Context, base string, req request) (*record.Round, error) {
	b, err := r.get(ctx, base+req.path(), record.MaxRound)
	if err != nil {
		return nil, err
	}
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

// maxHeaders limits a response's headers, in bytes. The 10 MB that Go allows take 200 MB to parse.
const maxHeaders = 64 << 10

// defaultTransport is much like [http.DefaultTransport], but for that limit.
var defaultTransport http.RoundTripper = &http.Transport{
	Proxy: http.ProxyFromEnvironment, DialContext: (&net.Dialer{Timeout: requestTimeout}).DialContext,
	ForceAttemptHTTP2:   true,
	TLSHandshakeTimeout: requestTimeout, IdleConnTimeout: 3 * requestTimeout, MaxResponseHeaderBytes: maxHeaders,
}

// get returns the body at address, of which it reads at most one byte over limit.
func (r *Reader) get(ctx context.Context, address string, limit int64) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(requestTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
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
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		limit = maxHeaders // it is read only so that the connection can be used again
	}
	b, err := readWithProgress(io.LimitReader(response.Body, limit+1), timer)
	switch response.StatusCode {
	case http.StatusOK:
		return b, err
	case http.StatusNotFound:
		return nil, ErrNotPublished
	case http.StatusServiceUnavailable:
		return nil, unsureError{errors.New("answered with HTTP status 503: it is busy, or not sure that it is up to date")}
	case http.StatusGone:
		return nil, maybeOutdatedError{errors.New("it has no seat in the federation")}
	}
	return nil, fmt.Errorf("answered with HTTP status %d", response.StatusCode)
}

// readWithProgress reads all of r, and starts the timer again after every progressBytes. The
// largest round takes minutes on a slow line, and no reader can skip a round.
func readWithProgress(r io.Reader, timer *time.Timer) ([]byte, error) {
	var b bytes.Buffer
	for {
		if _, err := io.CopyN(&b, r, progressBytes); err == io.EOF {
			return b.Bytes(), nil
		} else if err != nil {
			return nil, err
		}
		timer.Reset(requestTimeout)
	}
}
