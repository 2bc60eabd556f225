package traitor

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// link returns the connection to a peer of one of the colluders 3 and 4.
func link(self, peer int) *peerConn {
	fed := federationtest.New(federationtest.Options{Seed: "traitors"})
	return &peerConn{peer: peer, t: &traitor{
		Options: Options{Keys: map[int]*federation.ServerKey{3: fed.Key(3), 4: fed.Key(4)}},
		config:  server.Config{Contents: homedir.Contents{Key: fed.Key(self)}}, fed: fed.Federation, self: self, honest: []int{1, 2, 5, 6, 7},
	}}
}

// The drill shows something only if the lies are the best there are.
func TestFourServersAgreeOnTheLie(t *testing.T) {
	genuine := func(n int) field.Vector { return field.Vector{field.Element(9 + 5*n + 2*n*n)} }
	lie := func(n int) field.Vector {
		return field.Elements(newWhole(link(n, 5).t).falseShare(0, &wire.Share{Bytes: genuine(n).Bytes()}, []int{5, 6}))
	}
	wrong := map[int]field.Vector{3: lie(3), 4: lie(4), 5: genuine(5)}
	if !slices.Equal(share.Rebuild(wrong, 6), genuine(6)) || share.Rebuild(wrong, 0)[0] == 9 {
		t.Error("the lies are not on a wrong quadratic through the points of servers 5 and 6")
	}
}

func TestWithholdersFavourExactlyThree(t *testing.T) {
	for i := range 20 {
		h, favoured := &submission.Header{Round: uint64(i % 4), Client: uint32(i)}, 0
		for _, peer := range link(3, 1).t.honest {
			if link(3, peer).t.favours(peer, h.Round, h.Client, link(3, peer).t.honestPassesNeeded([32]byte{})) {
				favoured++
			}
		}
		if favoured != 3 {
			t.Errorf("round %d, client %d: favours %d honest servers", h.Round, h.Client, favoured)
		}
	}
}
