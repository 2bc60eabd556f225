package web

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	heldPiece   = 64 << 10 // bytes in one write of a body that is in memory
	storedPiece = 8 << 10  // and of one that is not: all that its reader can hold by not reading

	// maxStall is how long a reader may take over one write. The kernel accepts writes in bursts of
	// about 64 KiB, so this lets a line of 2 kbit/s take a reply of any size.
	maxStall = 5 * time.Minute
)

// A response is a reply that is ready to be sent.
type response struct {
	status             int
	contentType, cache string
	content
}

// Content is a body on its way to one reader.
type content struct {
	sum     [sha256.Size]byte
	size    int
	pieces  iter.Seq[[]byte] // ends early if the body cannot be had
	dropped context.Context  // ends when the reader must be hung up on
	release func()
}

func heldContent(l *loan) content {
	return content{l.sum, len(l.bytes), func(yield func([]byte) bool) {
		for piece := range slices.Chunk(l.bytes, heldPiece) {
			if !yield(piece) {
				break
			}
			l.progressed()
		}
	}, l.dropped, l.release}
}

// storedContent reads a body now, and again with readAt as its reader takes it. So no reader needs
// room that another holds. If the body has changed meanwhile, the last piece is not sent.
func storedContent(body *io.SectionReader, readAt readAtFunc) (*content, error) {
	return checkedContent(body, readAt)
}

// checkedContent is storedContent for any body. It asks readAt for the pieces once, in order.
func checkedContent(body io.Reader, readAt readAtFunc) (*content, error) {
	whole := sha256.New()
	length, err := io.Copy(whole, body)
	sum, size := [sha256.Size]byte(whole.Sum(nil)), int(length)
	return &content{sum, size, func(yield func([]byte) bool) {
		buffer, hash := make([]byte, min(size, storedPiece)), sha256.New()
		for offset := 0; offset < size; offset += storedPiece {
			piece := buffer[:min(size-offset, storedPiece)]
			err := readAt(piece, int64(offset))
			hash.Write(piece)
			changed := offset+len(piece) == size && [sha256.Size]byte(hash.Sum(nil)) != sum
			if err != nil || changed || !yield(piece) {
				break
			}
		}
	}, context.Background(), func() {}}, err
}

// send does without [http.ServeContent], whose buffer a slow reader would hold as well.
// If it sends less than the length that it announced, package http closes the connection.
func (res response) send(w http.ResponseWriter, r *http.Request) {
	defer res.release()
	// If a deadline cannot be set, the server's own will do.
	control := http.NewResponseController(w)
	cut := make(chan struct{})
	stop := context.AfterFunc(res.dropped, func() { control.SetWriteDeadline(time.Now()); close(cut) })
	defer func() {
		if !stop() {
			<-cut // under HTTP/2, which fronts use, a deadline that is set after the handler's end panics
		}
	}()
	w.Header().Set("Cache-Control", res.cache)
	if res.contentType == htmlType {
		w.Header().Set("Vary", "Accept-Language")
	}
	if res.status == http.StatusOK && res.cache != cacheForever {
		tag := fmt.Sprintf(`"%x"`, res.sum[:12])
		w.Header().Set("ETag", tag)
		if strings.Contains(r.Header.Get("If-None-Match"), tag) {
			w.WriteHeader(http.StatusNotModified)
			return
		}
	}
	w.Header().Set("Content-Type", res.contentType)
	w.Header().Set("Content-Length", strconv.Itoa(res.size))
	w.WriteHeader(res.status)
	if r.Method != http.MethodHead {
		for piece := range res.pieces {
			control.SetWriteDeadline(time.Now().Add(maxStall))
			if res.dropped.Err() != nil { // and that deadline may have replaced the drop's
				control.SetWriteDeadline(time.Now())
			}
			if _, err := w.Write(piece); err != nil {
				break
			}
		}
	}
}
