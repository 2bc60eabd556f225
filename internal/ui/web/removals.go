package web

import (
	"encoding/json"
	"net/http"
)

// WithRemovals adds the list of removed members to a server's site. A mirror has none.
func WithRemovals(handler http.Handler, o Options, removals func() any) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	(&site{Options: o}).routeGroup(mux, plainError)("GET /api/v1/removals", o.newest(func(*http.Request) (reply, error) {
		body, err := json.Marshal(removals())
		return newReply(jsonType, cacheNever, append(body, '\n')), err
	}))
	return mux
}
