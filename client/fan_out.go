package client

import (
	"context"
	"slices"
)

// callFanOut sends a query that a gateway answers also without the sites that it cannot reach. If isIsolated reports that it has
// reached none, the gateway itself may be cut off, so all are asked. The first answer stands unless another is better.
func callFanOut[T any](ctx context.Context, client *Client, request *request, isIsolated func(*T) bool) (*T, error) {
	request.duration = fanOutDuration
	first, err := callAPI[T](ctx, client, request)
	if err != nil || !isIsolated(first) {
		return first, err
	}
	// A gateway that reaches only some sites needs most of fanOutDuration.
	ctx, cancel := context.WithTimeout(ctx, fanOutDuration)
	defer cancel()
	answers := make(chan *T, len(client.routes))
	for gatewayIndex := range client.routes {
		go func() {
			answer, _ := callGateway[T](ctx, client, gatewayIndex, request)
			answers <- answer
		}()
	}
	for range client.routes {
		if answer := <-answers; answer != nil && !isIsolated(answer) {
			return answer, nil
		}
	}
	return first, nil
}

func (p *MessagePage) isIsolated() bool { return len(p.UnreachableSites) > 0 && len(p.Messages) == 0 }

func (l *MemberList) isIsolated() bool {
	return len(l.UnreachableSites) > 0 && !slices.ContainsFunc(l.Members, func(member Member) bool { return !slices.Contains(l.UnreachableSites, member.Site) })
}

func (l *SiteList) isIsolated() bool {
	return !slices.ContainsFunc(l.Sites, func(site Site) bool { return site.Quorum })
}

func (s *Site) isIsolated() bool { return !s.Quorum }
