package feed

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/codec"
)

// Image is a feed at one instant. A job may use it while the feed changes.
type Image struct {
	Base Base
	// Tail has the records that follow those of the pages.
	Tail      []*Record
	PageIDs   []paging.ID
	summaries []pageSummary
	hash      Hash
}

// CaptureImage puts each changed page in the store.
func (f *Feed) CaptureImage() Image {
	image := Image{
		hash: f.GetHash(), Base: f.Base.Clone(), Tail: slices.Clone(f.tail), PageIDs: f.FlushPages(), summaries: make([]pageSummary, len(f.pages)),
	}
	for i, sealed := range f.pages {
		image.summaries[i] = sealed.pageSummary
	}
	return image
}

// AppendImage appends image, with its tail in the format of a page. Any goroutine may call it.
func (p *Pager) AppendImage(buffer []byte, image *Image) []byte {
	buffer = codec.AppendUint(codec.AppendBytes(codec.AppendUint(image.Base.Append(buffer), image.hash), p.format.EncodePage(image.Tail)), len(image.PageIDs))
	for i, id := range image.PageIDs {
		summary := &image.summaries[i]
		buffer = append(codec.AppendBool(codec.AppendUint(buffer, summary.lastPosition), summary.hasOnlyPublishes), id[:]...)
	}
	return buffer
}

// ReadFeed parses what AppendImage wrote. It reads no page, so any goroutine may call it.
func (p *Pager) ReadFeed(reader *codec.Reader) (parsed *Feed, pageIDs []paging.ID) {
	base, hash := ReadBase(reader), Hash(reader.Uint())
	tail, err := p.format.DecodePage(reader.Bytes())
	if err != nil {
		reader.Fail(err.Error())
	}
	parsed = Restore(base, tail)
	parsed.hashes.current = hash
	parsed.pager, parsed.lastAbbreviated = p, parsed.head
	parsed.pages = codec.ReadList(reader, func(reader *codec.Reader) *page {
		summary, id := pageSummary{lastPosition: Position(reader.Uint()), hasOnlyPublishes: reader.Bool()}, ReadPageID(reader)
		pageIDs = append(pageIDs, id)
		return &page{pageSummary: summary, content: paging.NewPage[[]*Record](id)}
	})
	return parsed, pageIDs
}

// AppendPageIDs appends a count and the IDs.
func AppendPageIDs(buffer []byte, ids []paging.ID) []byte {
	buffer = codec.AppendUint(buffer, len(ids))
	for _, id := range ids {
		buffer = append(buffer, id[:]...)
	}
	return buffer
}

// ReadPageID reads the bytes of an ID.
func ReadPageID(reader *codec.Reader) (id paging.ID) {
	copy(id[:], reader.Fixed(len(id)))
	return id
}
