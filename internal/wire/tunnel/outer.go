//go:build !js

package tunnel

import (
	"crypto/tls"
	"crypto/x509"
	"net/url"
)

// OuterTLS is for a client's HTTPS to a web port. It checks the certificate's name and signers, but
// not its dates. The client's clock may be years wrong, and only the servers behind that port can
// correct it. Nothing rests on this layer: the invitation pins the federation's file and keys.
func OuterTLS(address string) *tls.Config {
	return &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(s tls.ConnectionState) error {
		u, _ := url.Parse(address) // it parses, or there would be no connection
		leaf, signers := s.PeerCertificates[0], x509.NewCertPool()
		for _, c := range s.PeerCertificates[1:] {
			signers.AddCert(c)
		}
		options := x509.VerifyOptions{DNSName: u.Hostname(), Intermediates: signers}
		_, err := leaf.Verify(options)
		if err != nil {
			options.CurrentTime = leaf.NotBefore.Add(leaf.NotAfter.Sub(leaf.NotBefore) / 2)
			_, err = leaf.Verify(options)
		}
		return err
	}}
}
