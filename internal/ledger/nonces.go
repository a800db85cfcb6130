package ledger

// maxNonceCount bounds the remembered results. The oldest is forgotten first.
const maxNonceCount = 16384

// nonceTable remembers the results of recent mutations.
type nonceTable struct {
	order   []nonceResult
	results map[uint64]*Error
}

type nonceResult struct {
	_     struct{} `cbor:",toarray"`
	Nonce uint64
	Err   *Error
}

func (t *nonceTable) find(nonce uint64) (result *Error, found bool) {
	result, found = t.results[nonce]
	return result, found
}

func (t *nonceTable) add(nonce uint64, result *Error) {
	if nonce == 0 {
		return
	}
	if t.results == nil {
		t.results = map[uint64]*Error{}
	}
	if len(t.order) == maxNonceCount {
		delete(t.results, t.order[0].Nonce)
		t.order = t.order[1:]
	}
	t.order = append(t.order, nonceResult{Nonce: nonce, Err: result})
	t.results[nonce] = result
}
