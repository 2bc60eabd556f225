// Package https puts TLS on a server's web port, with a certificate that it gets and
// renews by ACME (RFC 8555). It proves its name on that same port (RFC 8737).
//
// Only [Site.KeepRenewed] talks to the authority, on a timetable of its own. So no reader
// can make the server use up the authority's limits, and no error here names a reader.
package https

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/acme"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/hostname"
	"github.com/lanternwall/lanternwall/internal/sys/retryafter"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	accountFile     = "account.key"
	certificateFile = "certificate.pem" // its key, and then the chain

	// The backoff after a failure doubles. Let's Encrypt allows five failures an hour.
	minBackoff, maxBackoff = 2 * time.Minute, time.Hour
	orderTimeout           = 5 * time.Minute
	maxRetryAfter          = 7 * 24 * time.Hour // the longest of its limits
	closeTimeout           = 50 * time.Millisecond
)

// Settings are the [https] table of server.toml.
type Settings struct {
	Host      string `toml:"host"`
	Authority string `toml:"authority,omitempty"` // its ACME directory; Let's Encrypt if empty
}

// Validate says what to change, if anything.
func (s Settings) Validate() error {
	if !hostname.IsName(s.Host) {
		return fmt.Errorf("HTTPS needs a host name, like wall.example.org, and not %q: "+
			"point one at this machine, and use that", s.Host)
	}
	if s.Authority != "" && !strings.HasPrefix(s.Authority, "https://") {
		return fmt.Errorf("the authority must be the URL of an ACME directory: write it like %s", acme.LetsEncryptURL)
	}
	return nil
}

// A Site has one name, and keeps its keys in a folder.
type Site struct {
	settings Settings
	dir      string
	logger   *slog.Logger

	certificate   atomic.Pointer[tls.Certificate]
	challengeCert atomic.Pointer[tls.Certificate] // set while the authority checks the name
	problem       atomic.Pointer[string]

	unsaved   []byte    // the file of the certificate that is in use, until that is on disk
	notBefore time.Time // the authority has asked for no request until then; it outlasts a call of KeepRenewed
}

// Open starts from the certificate in dir, if there is one for that name.
func Open(dir string, settings Settings, logger *slog.Logger) *Site {
	s := &Site{settings: settings, dir: dir, logger: logger}
	saved, _, _ := durable.Read(filepath.Join(dir, certificateFile)) // the authority gives another
	if c, err := s.parse(saved); err == nil {
		s.certificate.Store(c)
	}
	return s
}

func (s *Site) parse(file []byte) (*tls.Certificate, error) {
	c, err := tls.X509KeyPair(file, file)
	if err != nil {
		return nil, err
	}
	return &c, c.Leaf.VerifyHostname(s.settings.Host)
}

// Problem says why the last attempt to get a certificate failed, and what to do. It is empty
// if there has been no attempt, or the last succeeded.
func (s *Site) Problem() string {
	return *cmp.Or(s.problem.Load(), new(string))
}

// Certificate returns the site's certificate, or the one that answers the authority's challenge. Either may be nil.
func (s *Site) Certificate(challenge bool) *tls.Certificate {
	if challenge {
		return s.challengeCert.Load()
	}
	return s.certificate.Load()
}

// Listener is [NewListener] with the site's certificates.
func (s *Site) Listener(l net.Listener) net.Listener { return NewListener(l, s.Certificate) }

// TunnelWeight is how many unauthenticated connections a tunnel through HTTPS counts as. With TLS inside
// TLS, 1,000 of them could take over 100 MB.
const TunnelWeight = 8

// NewListener returns l with TLS on it. A handshake happens at the first read, under that read's
// deadline. It fails if certificate, which is like [Site.Certificate], returns nil.
func NewListener(l net.Listener, certificate func(challenge bool) *tls.Certificate) net.Listener {
	return listener{l, &tls.Config{
		NextProtos:             []string{"http/1.1", acme.ALPNProto}, // WebSockets need HTTP/1.1
		SessionTicketsDisabled: true,                                 // a ticket would link one reader's visits
		GetConfigForClient:     wire.AfterHello(maxRecords),
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			return certificate(len(hello.SupportedProtos) == 1 && hello.SupportedProtos[0] == acme.ALPNProto), nil
		},
	}}
}

type listener struct {
	net.Listener
	config *tls.Config
}

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	limiter := wire.LimitRecords(raw, maxHello)
	return conn{tls.Server(limiter, l.config), limiter}, nil
}

// What an unauthenticated connection may send, in bytes of TLS records.
const (
	maxHello = 4 << 10 // a browser's ClientHello takes about half of this
	// maxRecords holds after that, and between any two reads that yield part of a request. A browser
	// sends a request's body in records of the largest size.
	maxRecords = 17 << 10
)

type conn struct {
	*tls.Conn
	limiter *wire.RecordLimiter
}

func (c conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.limiter.Allow(maxRecords)
	}
	return n, err
}

// Close does not wait long to send TLS's close_notify to a reader who has stopped reading.
func (c conn) Close() error {
	defer time.AfterFunc(closeTimeout, func() { c.NetConn().Close() }).Stop()
	return c.Conn.Close()
}

// KeepRenewed gets a certificate whenever one is due, until ctx ends. The listener must be
// served meanwhile.
func (s *Site) KeepRenewed(ctx context.Context) {
	for backoff := minBackoff; s.awaitRenewal(ctx); {
		err := s.renew(ctx)
		if ctx.Err() != nil {
			return
		}
		if err == nil {
			backoff = minBackoff
			s.problem.Store(nil)
			s.logger.Info("there is a new certificate for HTTPS",
				"host", s.settings.Host, "expires", s.certificate.Load().Leaf.NotAfter)
		} else {
			if refusal, ok := errors.AsType[*acme.Error](err); ok && isBusy(refusal.StatusCode) {
				s.notBefore = time.Now().Round(0).Add(max(backoff, min(retryafter.Delay(refusal.Header), maxRetryAfter)))
				err = fmt.Errorf("the authority is busy, or has reached a limit (%w): wait, for the server asks again at %s",
					refusal, s.notBefore.UTC().Format(time.RFC3339))
			}
			problem := sanitize.Text(err.Error())
			s.problem.Store(&problem)
			s.logger.Warn("cannot get a certificate for HTTPS", "err", problem, "next_try_in", max(backoff, time.Until(s.notBefore).Round(time.Second)))
		}
		// A certificate that is due as soon as it comes means a wrong clock. A new one would not help.
		if err != nil || s.untilRenewal() <= 0 {
			wait.Sleep(ctx, backoff)
			backoff = min(2*backoff, maxBackoff)
		}
	}
}

// awaitRenewal looks at the clock every hour, since timers stop while a machine is suspended.
func (s *Site) awaitRenewal(ctx context.Context) bool {
	left := func() time.Duration { return max(s.untilRenewal(), time.Until(s.notBefore)) }
	for left() > 0 && wait.Sleep(ctx, min(left(), time.Hour)) {
	}
	return ctx.Err() == nil
}

// untilRenewal leaves a third of the certificate's life in which to fix any trouble.
func (s *Site) untilRenewal() time.Duration {
	c := s.certificate.Load()
	if c == nil || s.unsaved != nil {
		return 0
	}
	return time.Until(c.Leaf.NotAfter.Add(-c.Leaf.NotAfter.Sub(c.Leaf.NotBefore) / 3))
}

func isBusy(status int) bool {
	return status == http.StatusTooManyRequests || status >= http.StatusInternalServerError
}

// retryBackoff lets package acme repeat a request only after a stale nonce, or twice after a server's
// error that names no delay. It would sit out any other refusal in silence.
func retryBackoff(tries int, _ *http.Request, reply *http.Response) time.Duration {
	if isBusy(reply.StatusCode) && (tries > 2 || reply.StatusCode == http.StatusTooManyRequests || retryafter.Delay(reply.Header) > 0) {
		return 0
	}
	return time.Duration(min(tries, 10)) * time.Second
}

// renew gets a certificate and saves it. If only the saving failed last time, it asks for no other.
func (s *Site) renew(ctx context.Context) error {
	if s.unsaved == nil {
		if err := s.obtain(ctx); err != nil {
			return err
		}
	}
	if err := s.write(certificateFile, s.unsaved); err != nil {
		return err
	}
	s.unsaved = nil
	return nil
}

func (s *Site) obtain(ctx context.Context) error {
	account := s.accountKey()
	// Written every time, so that no certificate is asked for which could not be kept.
	if err := s.write(accountFile, encodeKey(account)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	client := &acme.Client{Key: account, DirectoryURL: s.settings.Authority, RetryBackoff: retryBackoff}
	_, err := client.Register(ctx, new(acme.Account), acme.AcceptTOS)
	if err != nil && !errors.Is(err, acme.ErrAccountAlreadyExists) {
		return fmt.Errorf("cannot register with the authority (%w): "+
			"check that this machine can reach it, and the authority's URL in server.toml or --authority", err)
	}
	key := newKey()
	chain, err := s.order(ctx, client, key)
	if err != nil {
		return fmt.Errorf("the authority gave none (%w): check that %s leads to this machine, "+
			"and that its port 443 is open to all and leads to the web port", err, s.settings.Host)
	}
	return s.adopt(key, chain)
}

// adopt puts a new certificate in use.
func (s *Site) adopt(key *ecdsa.PrivateKey, chain [][]byte) error {
	file := encodeKey(key)
	for _, der := range chain {
		file = append(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	c, err := s.parse(file)
	if err != nil {
		return fmt.Errorf("the authority's certificate is of no use (%w): name another authority", err)
	}
	s.certificate.Store(c)
	s.unsaved = file
	return nil
}

func (s *Site) order(ctx context.Context, client *acme.Client, key *ecdsa.PrivateKey) (chain [][]byte, err error) {
	order, err := client.AuthorizeOrder(ctx, acme.DomainIDs(s.settings.Host))
	if err != nil {
		return nil, err
	}
	for _, url := range order.AuthzURLs {
		if err := s.authorize(ctx, client, url); err != nil {
			return nil, err
		}
	}
	if _, err := client.WaitOrder(ctx, order.URI); err != nil {
		return nil, err
	}
	template := &x509.CertificateRequest{DNSNames: []string{s.settings.Host}}
	request, err := x509.CreateCertificateRequest(rand.Reader, template, key)
	if err != nil {
		return nil, err
	}
	chain, _, err = client.CreateCertFromOrder(ctx, order, request, true)
	return chain, err
}

// authorize answers the authority's tls-alpn-01 challenge, unless an earlier answer is
// still valid.
func (s *Site) authorize(ctx context.Context, client *acme.Client, url string) error {
	authorization, err := client.GetAuthorization(ctx, url)
	if err != nil || authorization.Status == acme.StatusValid {
		return err
	}
	for _, challenge := range authorization.Challenges {
		if challenge.Type != "tls-alpn-01" {
			continue
		}
		cert, err := client.TLSALPN01ChallengeCert(challenge.Token, s.settings.Host)
		if err != nil {
			return err
		}
		s.challengeCert.Store(&cert)
		defer s.challengeCert.Store(nil)
		if _, err = client.Accept(ctx, challenge); err == nil {
			_, err = client.WaitAuthorization(ctx, url)
		}
		return err
	}
	return errors.New("it does not offer the tls-alpn-01 challenge")
}

// accountKey returns the saved key, or a new one. An account is worth nothing by itself.
func (s *Site) accountKey() *ecdsa.PrivateKey {
	saved, _, _ := durable.Read(filepath.Join(s.dir, accountFile)) // a new one does as well
	if block, _ := pem.Decode(saved); block != nil {
		if key, err := x509.ParseECPrivateKey(block.Bytes); err == nil {
			return key
		}
	}
	return newKey()
}

func (s *Site) write(name string, data []byte) error {
	err := durable.MkdirAll(s.dir)
	if err == nil {
		err = durable.WriteFile(filepath.Join(s.dir, name), data)
	}
	if err != nil {
		return fmt.Errorf("cannot write to %s (%w): check the disk and its permissions", s.dir, err)
	}
	return nil
}

func newKey() *ecdsa.PrivateKey {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // that reader never fails
	return key
}

func encodeKey(key *ecdsa.PrivateKey) []byte {
	der, _ := x509.MarshalECPrivateKey(key) // it knows the curve
	return pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: der})
}
