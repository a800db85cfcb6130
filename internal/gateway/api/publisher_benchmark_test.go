package api_test

import (
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

// BenchmarkPublisher publishes 1 KiB in order. The client and the fleet share one process.
func BenchmarkPublisher(b *testing.B) {
	publisher := apitest.StartFleet(b).Client.NewPublisher(orderedSender, 1000)
	for number := 1; b.Loop(); number++ {
		submitNumbered(b.Context(), publisher, number, number)
	}
	if err := publisher.Flush(b.Context()); err != nil {
		b.Fatal(err)
	}
}
