package page

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/record"
)

// Post hands a text to the client that is running in dir, calls progress with a
// sentence at each step, and returns nil once the text is published. It talks
// to nothing but that client.
func Post(ctx context.Context, dir, text string, progress func(string)) error {
	if err := checkText(text); err != nil {
		return err
	}
	transport := new(http.Transport) // which, unlike the default, uses no proxy
	defer transport.CloseIdleConnections()
	web := caller{ctx, transport}
	base, err := web.find(dir)
	if err != nil {
		return fmt.Errorf("no client is running in %s: start one with lanternwall client, and leave it running", dir)
	}
	// Watching starts first, so that no step can be missed.
	states, err := web.open(http.MethodGet, base+"state", "")
	if err != nil {
		return err
	}
	defer states.Close()
	id, err := web.read(http.MethodPost, base+"posts", text)
	if err != nil {
		return err
	}
	if watch(states, id, progress) {
		return nil
	}
	if ctx.Err() != nil {
		return errors.New("stopped watching, but the client still has the post and will publish it: do not send it again")
	}
	return errors.New("the client stopped before the post was published: start it again, and see on its page whether the post is still queued")
}

// checkText also refuses a text of only spaces. The protocol allows one, but from
// a person it is a slip, and a post cannot be called back.
func checkText(text string) error {
	if text != "" && strings.TrimSpace(text) == "" {
		return errors.New("the post has only spaces: write something first")
	}
	return record.CheckText(text)
}

// watch reports a post's steps, and whether the stream lasted until the last.
func watch(states io.Reader, id string, progress func(string)) (published bool) {
	decoder := json.NewDecoder(states)
	told, trouble := 0, ""
	for s := (state{}); decoder.Decode(&s) == nil; s = (state{}) {
		for _, p := range s.Posts {
			if p.ID != id {
				continue
			}
			for ; told < len(p.Steps); told++ {
				progress(p.Steps[told])
			}
			if p.Stage == client.Published {
				return true
			}
		}
		if !s.Well && s.Condition != trouble {
			trouble = s.Condition
			progress(trouble)
		} else if s.Well && s.LeavesIn != 0 {
			trouble = "" // rounds are running again
		}
	}
	return false
}

type caller struct {
	ctx       context.Context
	transport *http.Transport
}

// find returns the address of the folder's page. A client that crashed leaves its
// address behind, and another user may have taken the port, so whoever listens
// must prove that they know the secret before they are sent anything.
func (c caller) find(dir string) (string, error) {
	file, err := os.ReadFile(filepath.Join(dir, addressFile))
	if err != nil {
		return "", err
	}
	u, err := url.Parse(strings.TrimSpace(string(file)))
	if err != nil {
		return "", err
	}
	challenge := rand.Text()
	answer, err := c.read(http.MethodGet, "http://"+u.Host+"/proof?"+challenge, "")
	if err != nil || !hmac.Equal([]byte(answer), []byte(proof(strings.Trim(u.Path, "/"), u.Host, challenge))) {
		return "", errors.New("not the client")
	}
	return u.String(), nil
}

func (c caller) open(method, url, body string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(c.ctx, method, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, errors.New("the client does not answer: check that it is still running")
	}
	if response.StatusCode != http.StatusOK {
		why, _ := readShort(response.Body)
		return nil, errors.New(why)
	}
	return response.Body, nil
}

func (c caller) read(method, url, body string) (string, error) {
	reply, err := c.open(method, url, body)
	if err != nil {
		return "", err
	}
	return readShort(reply)
}

func readShort(body io.ReadCloser) (string, error) {
	defer body.Close()
	b, err := io.ReadAll(io.LimitReader(body, 1<<10))
	return strings.TrimSpace(string(b)), err
}
