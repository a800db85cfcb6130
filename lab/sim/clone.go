package sim

import (
	"fmt"

	"github.com/kernwick/kernwick/lab/emulator"
)

// startClone starts a second machine, at a new address, with the identity of original and a copy of its disk and application log.
func (s *simulation) startClone(original *node) *node {
	spec := *original.Node
	spec.Index, spec.Name = len(s.nodes), fmt.Sprintf("%s-clone-%d", original.Name, len(s.nodes)-len(s.scenario.Nodes))
	s.network.Nodes = append(s.network.Nodes, emulator.NodeState{Profile: original.link.Profile})
	for _, n := range s.nodes {
		n.link = &s.network.Nodes[n.Index]
	}
	clone := newNode(s, &spec, original.member)
	clone.configure, clone.disk, clone.application = original.configure, original.disk.Clone(), original.application.clone()
	clone.hadForeignDisk = original.hadForeignDisk
	s.nodes = append(s.nodes, clone)
	clone.start()
	return clone
}

// changeCloneCount starts a clone of original, or switches its oldest one off.
func (s *simulation) changeCloneCount(original *node, countChange int) {
	if countChange > 0 {
		clone := s.startClone(original)
		if len(original.allClones) == 0 {
			s.operators[original.SiteIndex].watchClonedNode(original)
		}
		original.clones, original.allClones = append(original.clones, clone), append(original.allClones, clone)
	} else {
		original.clones[0].kill()
		original.clones = original.clones[1:]
	}
}
