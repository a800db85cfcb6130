package relay

import (
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// A robot of release 77f2f04 or 0865a17 keeps 64 runs of a sender, or 16 on their C leaf, and no relay can request an earlier one.
// A relay therefore writes older claims to its disk, repeats them after its own restart, and has a neighbor do the same.
const (
	// recentClaimCount is the number of a sender's latest claims that such a device still has. Half of its runs can be skipped ones.
	recentClaimCount = 6
	// A claimFile has the claims that end within claimFileLength sequences. Devices that differ in their runs or refusals
	// can exceed maxClaimFileFacts, and the relay then has their claims only in memory.
	claimFileLength   = 16
	maxClaimFileFacts = 1024
	// maxRestoredClaimCount is the number of members' claims after which SyncClaimFiles leaves further files to its next call.
	maxRestoredClaimCount = 1 << 16
)

// ClaimFiles stores contents by name. A later start passes them to RestoreClaimFile.
type ClaimFiles interface {
	Put(name string, content []byte)
	Delete(name string)
}

type claimFileKey struct {
	sender message.Sender
	epoch  message.Epoch
	index  uint64
}

func getClaimFileKey(claim *receipt.Claim) claimFileKey {
	return claimFileKey{claim.Sender, claim.Epoch, claim.Last / claimFileLength}
}

func (k claimFileKey) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendBytes(buffer, k.sender), k.epoch), k.index)
}

func (k claimFileKey) getName() string { return hashFileName(k.appendTo(nil)) }

// hashFileName exists because a sender can exceed the length of a name.
func hashFileName(key []byte) string {
	digest := sha256.Sum256(key)
	return hex.EncodeToString(digest[:16])
}

type claimFile struct {
	key   claimFileKey
	facts []receipt.Fact
	// fingerprints identifies the members of facts, since a lost history can reassign an index.
	fingerprints map[memberset.Index]uint32
	isChanged    bool
	// needsCopy means that the file has claims of this relay's devices which no neighbor was sent.
	needsCopy bool
	// isRestored means that the file has claims of an earlier start or a neighbor which are not yet in Server.formerClaims.
	isRestored bool
}

// claimStore has the contents of the ClaimFiles.
type claimStore struct {
	// files is in order of creation.
	files []*claimFile
	byKey map[claimFileKey]*claimFile
	// startFiles have yet to be merged into files.
	startFiles []*claimFile
}

func (c *claimStore) getFile(key claimFileKey) *claimFile {
	if c.byKey == nil {
		c.byKey = map[claimFileKey]*claimFile{}
	}
	if c.byKey[key] == nil {
		c.byKey[key] = &claimFile{key: key, fingerprints: map[memberset.Index]uint32{}}
		c.files = append(c.files, c.byKey[key])
	}
	return c.byKey[key]
}

func (f *claimFile) addClaim(claim *receipt.Claim, member memberset.Index, fingerprint uint32) {
	if f.fingerprints[member] != fingerprint {
		f.removeMember(member)
	}
	index := slices.IndexFunc(f.facts, func(fact receipt.Fact) bool { return fact.Claim == *claim })
	if index < 0 && len(f.facts) < maxClaimFileFacts {
		index, f.facts = len(f.facts), append(f.facts, receipt.Fact{Claim: *claim})
	}
	if index >= 0 && !f.facts[index].Members.Contains(member) {
		f.facts[index].Members.Add(member)
		f.fingerprints[member], f.isChanged = fingerprint, true
	}
}

func (f *claimFile) removeMember(member memberset.Index) {
	if _, isKnown := f.fingerprints[member]; isKnown {
		for index := range f.facts {
			f.facts[index].Members.Remove(member)
		}
		delete(f.fingerprints, member)
		f.isChanged = true
	}
}

// getSpan returns a claim that covers all facts.
func (f *claimFile) getSpan() receipt.Claim {
	span := f.facts[0].Claim
	for index := range f.facts {
		span.First, span.Last = min(span.First, f.facts[index].First), max(span.Last, f.facts[index].Last)
	}
	return span
}

func (f *claimFile) encode() []byte {
	buffer := codec.AppendUint(nil, len(f.fingerprints))
	for _, member := range slices.Sorted(maps.Keys(f.fingerprints)) {
		buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(member)), f.fingerprints[member])
	}
	for _, fact := range f.facts {
		buffer = fact.Append(buffer)
	}
	return buffer
}

func parseClaimFile(content []byte) ([]receipt.Fact, map[memberset.Index]uint32, error) {
	reader, fingerprints := codec.NewReader(content), map[memberset.Index]uint32{}
	for range reader.Count() {
		member := memberset.Index(reader.Bounded(uint64(memberset.MaxIndex)))
		fingerprints[member] = reader.Uint32()
	}
	facts := []receipt.Fact{receipt.ReadFact(&reader)}
	for reader.Len() > 0 && reader.Err() == nil && len(facts) < maxClaimFileFacts {
		facts = append(facts, receipt.ReadFact(&reader))
	}
	return facts, fingerprints, reader.Finish()
}

// MergeClaimFile adds the claims that a neighbor has sent in CopyClaimFiles.
func (s *Server) MergeClaimFile(content []byte) error {
	facts, fingerprints, err := parseClaimFile(content)
	if err != nil {
		return err
	}
	site := s.config.GetRoster()
	for _, fact := range facts {
		for index := range fact.Members.All() {
			if member := site.GetMember(index); member != nil && member.GetFingerprint() == fingerprints[index] {
				file := s.claimStore.getFile(getClaimFileKey(&fact.Claim))
				file.addClaim(&fact.Claim, index, fingerprints[index])
				file.isRestored = true
			}
		}
	}
	return nil
}

// CopyClaimFiles passes each file with new claims of this relay's devices to send, until that refuses one.
func (s *Server) CopyClaimFiles(send func(content []byte) (isSent bool)) {
	for _, file := range s.claimStore.files {
		if file.needsCopy && !send(file.encode()) {
			return
		}
		file.needsCopy = false
	}
}

// RestoreClaimFile adopts one content of the ClaimFiles, in place of an earlier content of the same name.
func (s *Server) RestoreClaimFile(content []byte) error {
	facts, fingerprints, err := parseClaimFile(content)
	if err != nil {
		return err
	}
	if len(facts[0].Incarnations) > 0 {
		s.claimStore.startFiles = append(s.claimStore.startFiles, &claimFile{facts: facts, fingerprints: fingerprints})
		return nil
	}
	file := s.claimStore.getFile(getClaimFileKey(&facts[0].Claim))
	file.facts, file.fingerprints, file.isRestored = facts, fingerprints, true
	return nil
}

// mergeStartFiles migrates the files in which the third release kept the claims of one new start. It returns their names.
func (c *claimStore) mergeStartFiles() (names []string) {
	const startFileLength = 256
	for _, source := range c.startFiles {
		first := &source.facts[0]
		for member := range first.Members.All() {
			key := claimFileKey{first.Sender, first.Epoch, first.Last / startFileLength}.appendTo(nil)
			names = append(names, hashFileName(codec.AppendUint(codec.AppendUint(key, uint64(member)), first.Incarnations[0])))
			for _, fact := range source.facts {
				file := c.getFile(getClaimFileKey(&fact.Claim))
				file.addClaim(&fact.Claim, member, source.fingerprints[member])
				file.isRestored = true
			}
		}
	}
	c.startFiles = nil
	return names
}

// persistOldClaim adds to the claimStore the claim that has just left the recent ones of progress.
func (s *Session) persistOldClaim(progress *cursor) {
	if len(progress.claims) > recentClaimCount {
		s.persistClaim(progress, &progress.claims[len(progress.claims)-recentClaimCount-1])
	}
}

func (s *Session) persistClaim(progress *cursor, claim *receipt.Claim) {
	if !s.mayReportClaims() || s.server.config.GetRoster == nil || progress.stream == nil || s.hasUncheckedClaims(progress.sender) {
		return
	}
	site := s.server.config.GetRoster()
	isCovered := progress.stream.coversClaim(claim)
	if member := site.GetMember(s.member); member != nil && !s.isReplaced() && isCovered && progress.stream.hasReached(claim.End()) {
		file := s.server.claimStore.getFile(getClaimFileKey(claim))
		file.addClaim(claim, s.member, member.GetFingerprint())
		file.needsCopy = file.needsCopy || file.isChanged
	}
}

// hasReached reports whether the loaded feed of the stream can get no further message at or before serial.
func (s *stream) hasReached(serial message.Serial) bool {
	if s.origin == nil {
		return false
	}
	base := &s.origin.feed.Base
	return !s.isEmpty() && !serial.After(s.getLastSerial()) || serial.Epoch < base.Epoch || base.IsInHistory(s.sender, serial)
}

// SyncClaimFiles writes the changed files, deletes those whose messages are purged, and passes restored ones to the replay.
func (s *Server) SyncClaimFiles(files ClaimFiles) {
	store, restoredCount, mergedNames := &s.claimStore, 0, s.claimStore.mergeStartFiles()
	store.files = slices.DeleteFunc(store.files, func(file *claimFile) (isPurged bool) {
		site := s.config.GetRoster()
		for duplicate := range site.Duplicates.All() {
			file.removeMember(duplicate) // Its claims may be those of a clone.
		}
		if span, source := file.getSpan(), s.streams[file.key.sender]; source != nil && source.hasReached(span.End()) {
			if !source.coversClaim(&span) {
				files.Delete(file.key.getName())
				delete(store.byKey, file.key)
				return true
			}
			if file.isRestored && restoredCount < maxRestoredClaimCount {
				restoredCount += s.archiveRestoredClaims(file, site)
			}
		}
		if file.isChanged {
			files.Put(file.key.getName(), file.encode())
			file.isChanged = false
		}
		return false
	})
	// These deletions take effect only when the files with their claims are durable.
	for _, name := range mergedNames {
		files.Delete(name)
	}
}

func (s *Server) archiveRestoredClaims(file *claimFile, site *roster.Roster) (claimCount int) {
	for index, fingerprint := range file.fingerprints {
		if member := site.GetMember(index); member == nil || member.GetFingerprint() != fingerprint {
			file.removeMember(index)
		}
	}
	for _, fact := range file.facts {
		for member := range fact.Members.All() {
			s.formerClaims.getArchive(claimant{member, s.config.GetFingerprint(member), fact.Sender}).addClaim(fact.Claim)
			claimCount++
		}
	}
	file.isRestored = false
	return claimCount
}
