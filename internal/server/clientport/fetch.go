package clientport

import (
	"encoding/binary"

	"github.com/lanternwall/lanternwall/internal/front/link"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// serveFetch sends a front a part of a published round.
func (l *frontLink) serveFetch(id uint64, request wire.Message) {
	if m, ok := request.(*wire.Follow); ok && !l.port.cache.isRecent(m.From) {
		l.oldRound <- struct{}{} // it is a copy, which stays in memory until the front has read it
		defer func() { <-l.oldRound }()
	}
	l.conn.Stream(l.ctx, link.Fetched, id, l.fetch(request))
}

// fetch returns the reply to a Fetch. All of it is public.
func (l *frontLink) fetch(request wire.Message) wire.Message {
	config := &l.port.config
	var err error
	find := func(n uint64) (source *update.Source, _ error) {
		source, err = l.port.cache.get(l.ctx, n)
		return source, err
	}
	switch m := request.(type) {
	case *wire.WantTexts:
		if config.MayServeTexts() {
			return &wire.Data{Bytes: binary.BigEndian.AppendUint64(nil, config.Archive.Revision())}
		}
	case *wire.WantKeys:
		if keys := update.Keys(m, config.Archive.NextRound(), find); err == nil {
			return keys
		}
	case *wire.Follow:
		if m.From < config.Archive.NextRound() && (m.Detail != wire.Posts || config.MayServeTexts()) {
			if source, err := find(m.From); err == nil {
				return source.Message(nil, m.Detail)
			}
		}
	}
	return &wire.Done{}
}
