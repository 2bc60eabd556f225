package site

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strings"
)

const cookieSeconds = 90 * 24 * 60 * 60

// derive makes a secret from which the token cannot be found.
func (s server) derive(purpose string) string {
	mac := hmac.New(sha256.New, []byte(s.Token))
	mac.Write([]byte(purpose))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// feedToken opens feeds and nothing else, since people give a feed's address to other programs.
func (s server) feedToken() string { return s.derive("feed") }

func same(a, b string) bool { return hmac.Equal([]byte(a), []byte(b)) }

// guard lets in a request with the cookie, or with the token in its header. One with the token in
// its address gets the cookie, and is sent on to the address without it.
func (s server) guard(next http.HandlerFunc) http.HandlerFunc {
	cookie := &http.Cookie{
		Name:  "desk-" + s.derive("name")[:8], // two desks on one host would share a name
		Value: s.derive("cookie"), Path: "/", MaxAge: cookieSeconds,
		HttpOnly: true, SameSite: http.SameSiteLaxMode, Secure: strings.HasPrefix(s.URL, "https:"),
	}
	return func(w http.ResponseWriter, r *http.Request) {
		sent, err := r.Cookie(cookie.Name)
		switch values := r.URL.Query(); {
		case same(values.Get("token"), s.Token):
			http.SetCookie(w, cookie)
			values.Del("token")
			onward := *r.URL
			onward.RawQuery = values.Encode()
			http.Redirect(w, r, onward.RequestURI(), http.StatusSeeOther)
		case err == nil && same(sent.Value, cookie.Value), same(r.Header.Get("Authorization"), "Bearer "+s.Token):
			next(w, r)
		default:
			w.Header().Set("WWW-Authenticate", "Bearer")
			s.render(w, http.StatusUnauthorized, "sign-in", values)
		}
	}
}

// guardFeed also takes either token in the address, and asks for no cookie.
func (s server) guardFeed(next http.HandlerFunc) http.HandlerFunc {
	guarded := s.guard(next)
	return func(w http.ResponseWriter, r *http.Request) {
		if token := r.URL.Query().Get("token"); same(token, s.Token) || same(token, s.feedToken()) {
			next(w, r)
		} else {
			guarded(w, r)
		}
	}
}
