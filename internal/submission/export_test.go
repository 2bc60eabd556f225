package submission

// These are for the tests that use real forms, whose packages import this one.

// Secret returns what will seal the next packet to a server.
func (s *Sealer) Secret(server int) [32]byte { return s[server-1].secret }

// SecretAt returns what sealed a client's packet at some step of its latest chain.
func (s *SealingSecret) SecretAt(client uint32, step int) [32]byte {
	r := s.known[client].first
	for range step {
		r.advance()
	}
	return r
}
