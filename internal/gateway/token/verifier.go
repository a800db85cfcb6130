package token

import (
	"crypto/sha256"
	"sync"
	"time"
)

// maxCacheSize bounds the number of verified tokens that a Verifier keeps.
const maxCacheSize = 1024

// Verifier verifies tokens and caches the valid ones, because a signature check
// costs more than the rest of a publish request. It is safe for concurrent use.
type Verifier struct {
	authenticate func(text string) (*Claims, error)

	mutex sync.Mutex
	// cache is keyed by digest, so that lookup time reveals nothing about a cached token.
	cache map[[sha256.Size]byte]*Claims
}

// NewVerifier returns a Verifier of the tokens that authenticate accepts.
func NewVerifier(authenticate func(text string) (*Claims, error)) *Verifier {
	return &Verifier{authenticate: authenticate, cache: map[[sha256.Size]byte]*Claims{}}
}

// Verify checks the signature of text and its expiry at wallTime. The caller
// must not modify the result.
func (v *Verifier) Verify(text string, wallTime time.Time) (*Claims, error) {
	key := sha256.Sum256([]byte(text))
	v.mutex.Lock()
	claims := v.cache[key]
	v.mutex.Unlock()
	if claims == nil {
		var err error
		if claims, err = v.authenticate(text); err != nil {
			return nil, err
		}
		v.cacheClaims(key, claims)
	}
	if err := claims.CheckExpiry(wallTime); err != nil {
		return nil, err
	}
	return claims, nil
}

func (v *Verifier) cacheClaims(key [sha256.Size]byte, claims *Claims) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.cache) >= maxCacheSize {
		clear(v.cache)
	}
	v.cache[key] = claims
}
