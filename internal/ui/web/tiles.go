package web

import (
	"encoding/binary"
	"net/http"
	"strings"

	"golang.org/x/mod/sumdb/tlog"
)

// The log is served as c2sp.org/tlog-tiles describes.

func (s *site) checkpoint(*http.Request) (reply, error) {
	n, err := s.latest()
	if err != nil {
		return reply{}, err
	}
	round, err := s.round(n, nil)
	if err != nil {
		return reply{}, err
	}
	return newReply(textType, cacheOneSecond, round.Checkpoint), nil
}

func (s *site) tile(r *http.Request) (reply, error) {
	tile, ok := parseTile(r.PathValue("path"))
	if !ok {
		return reply{}, errNotFound
	}
	first := uint64(tile.N) << tile.H
	var body []byte
	if tile.L < 0 {
		leaves, err := s.archive.Leaves(first, tile.W)
		for _, leaf := range leaves {
			body = append(binary.BigEndian.AppendUint16(body, uint16(len(leaf))), leaf...)
		}
		return newReply(binaryType, cacheForever, body), err
	}
	hashes, err := s.archive.Hashes(tile.L, first, tile.W)
	for _, hash := range hashes {
		body = append(body, hash[:]...)
	}
	return newReply(binaryType, cacheForever, body), err
}

// parseTile reads the part of a path after "tile/". Package tlog has the older
// spelling, with the height in the path and "data" for "entries".
func parseTile(path string) (tlog.Tile, bool) {
	if rest, ok := strings.CutPrefix(path, "entries/"); ok {
		path = "data/" + rest
	} else if strings.HasPrefix(path, "data/") {
		return tlog.Tile{}, false
	}
	tile, err := tlog.ParseTilePath("tile/8/" + path)
	return tile, err == nil && 0 <= tile.N && tile.N < 1<<48
}
