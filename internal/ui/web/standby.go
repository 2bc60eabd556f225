package web

import "net/http"

// StandbyHandler is the site of a server that has no seat. It serves the federation's file,
// and refers readers to that file for everything else.
func StandbyHandler(file func() []byte) http.Handler {
	return fileOnly(file, func(w http.ResponseWriter) {
		w.Header().Set("Cache-Control", cacheNever)
		http.Error(w, "This server is not serving the bulletin. "+
			"Those that are have their addresses in /federation.toml.", http.StatusGone)
	})
}

// StartingHandler is the site of a server that has a seat, and cannot serve the bulletin yet.
func StartingHandler(file func() []byte) http.Handler { return fileOnly(file, Unavailable) }

func fileOnly(file func() []byte, refuse func(http.ResponseWriter)) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /federation.toml", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", textType)
		w.Header().Set("Cache-Control", cacheNever)
		w.Write(file())
	})
	mux.HandleFunc("OPTIONS /", preflight)
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { refuse(w) })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		setSecurityHeaders(w.Header())
		w.Header().Set("X-Robots-Tag", "noindex, noarchive")
		mux.ServeHTTP(w, r)
	})
}

// Unavailable answers for a server that is starting, or a front that cannot reach its server's site.
func Unavailable(w http.ResponseWriter) {
	setSecurityHeaders(w.Header())
	w.Header().Set("Cache-Control", cacheNever)
	http.Error(w, "This server cannot answer just now: wait, or try another.", http.StatusServiceUnavailable)
}
