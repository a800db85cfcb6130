package relay

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/pagestore"
)

type memoryPages map[paging.ID][]byte

func (p memoryPages) PutPage(data []byte) paging.ID {
	p[pagestore.ComputeID(data)] = slices.Clone(data)
	return pagestore.ComputeID(data)
}

func (p memoryPages) GetPage(id paging.ID) ([]byte, error) {
	if p[id] == nil {
		return nil, pagestore.ErrUnknownPage
	}
	return slices.Clone(p[id]), nil
}

func (memoryPages) PrefetchPage(paging.ID) {}

func newRandomEntry(random *rand.Rand, sequence uint64) entry {
	targets := memberset.Of(memberset.Index(random.IntN(8)))
	audience := &feed.Audience{Targets: targets, Required: targets.Intersection(memberset.Of(0, 1, 2))}
	return entry{
		serial: message.Serial{Epoch: message.Epoch(1 + sequence/100), Sequence: sequence}, position: feed.Position(sequence),
		details: &details{Audience: audience, priority: message.Priority(random.IntN(3)), currentAt: 5},
	}
}

func TestPagedIndexAnswersLikeOneInMemory(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	pager := NewIndexPager(memoryPages{}, 1, 4, 0, func() bool { return true })
	paged, plain := &stream{origin: &origin{feed: &feed.Feed{}}}, &stream{origin: &origin{feed: &feed.Feed{}}}
	describeAnswers := func(source *stream, serial message.Serial, member memberset.Index) []any {
		c := &cursor{stream: source, resolved: serial}
		c.findLatestEntries(serial, member)
		from, _ := source.findSerialFrom(serial)
		before, _ := source.findSerialBefore(serial)
		found := source.findEntry(serial)
		return []any{
			c.latest, c.latestSafety, c.latestUrgent, c.findTargeted(serial, member).position, c.getCurrentAt(member), from, before,
			found != nil, found != nil && found.isExpired, source.hasRetainedBefore(serial, member), source.count,
		}
	}
	for sequence := uint64(1); sequence < 2000; sequence += 1 + random.Uint64N(2) {
		added, old := newRandomEntry(random, sequence), newRandomEntry(random, 1+random.Uint64N(sequence)).serial
		isPurged := random.IntN(2) == 0
		for _, source := range []*stream{paged, plain} {
			source.appendEntry(added)
			if found := source.findEntry(old); found != nil && isPurged {
				source.removeEntries([]message.Serial{old})
			} else if found != nil {
				source.setDetails(old, found.getExpired())
			}
		}
		paged.sealPage(pager)
		sought, member := newRandomEntry(random, random.Uint64N(sequence+2)).serial, memberset.Index(random.IntN(9))
		if actual, expected := describeAnswers(paged, sought, member), describeAnswers(plain, sought, member); !slices.Equal(actual, expected) {
			t.Fatalf("the answers for %v and member %d are %v, expected %v", sought, member, actual, expected)
		}
	}
	if len(paged.tail) > 20 {
		t.Errorf("%d entries are in memory, expected at most 20", len(paged.tail))
	}
}

func TestUnreadablePageMakesNoDeviceCurrent(t *testing.T) {
	random, pages := rand.New(rand.NewPCG(1, 0)), memoryPages{}
	pager, source := NewIndexPager(pages, 1, 4, 0, func() bool { return true }), &stream{origin: &origin{feed: &feed.Feed{}}}
	for sequence := range uint64(6) {
		added := newRandomEntry(random, sequence+1)
		added.Targets, added.priority = memberset.Of(memberset.Index(sequence)), message.Safety
		source.appendEntry(added)
		source.sealPage(pager)
	}
	clear(pages)
	const member = 2
	c := &cursor{stream: source, resolved: message.Serial{Epoch: 1, Sequence: 2}}
	c.findLatestEntries(c.resolved, member)
	if currentAt := c.getCurrentAt(member); currentAt != 0 || pager.Err() == nil {
		t.Errorf("getCurrentAt = %d and Err = %v, expected 0 and an error", currentAt, pager.Err())
	}
	if _, isReadable := (&Server{}).loadEntry(source, c.findTargeted(c.resolved, member)); isReadable {
		t.Error("an entry of an unreadable page can be offered")
	}
}
