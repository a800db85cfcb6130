package roster

import "github.com/kernwick/kernwick/internal/model/identity"

// Binding states that only the machine with MachineID may use PublicKey.
type Binding struct {
	_         struct{} `cbor:",toarray"`
	PublicKey identity.PublicKey
	MachineID uint64
}

// ApplyBindings binds each member whose key is among bindings. It modifies r, which must not be shared yet.
func (r *Roster) ApplyBindings(bindings []Binding) {
	machineIDs := make(map[identity.PublicKey]uint64, len(bindings))
	for _, binding := range bindings {
		machineIDs[binding.PublicKey] = binding.MachineID
	}
	for i := range r.Members {
		if machineID, isBound := machineIDs[r.Members[i].PublicKey]; isBound && !r.Members[i].Removed {
			r.Members[i].MachineID = machineID
		}
	}
}
