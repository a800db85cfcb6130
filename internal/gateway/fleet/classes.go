package fleet

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/units"
	"github.com/kernwick/kernwick/internal/base/yamlfile"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/config"
)

// GatewayClass is the class of every gateway.
const GatewayClass = "gateway"

// RobotClass is the built-in class for which clearance waits.
const RobotClass = "robot"

// Class holds the settings that every node of a class gets.
type Class struct {
	config.Capabilities `yaml:",inline"`
	Relay               bool     `yaml:"relay,omitempty"`
	SocketDecoders      []string `yaml:"socket_decoders,omitempty,flow"`
}

// Classes maps the name of a class to its settings.
type Classes map[string]Class

// builtinClasses holds the classes that need no declaration.
var builtinClasses = Classes{
	GatewayClass: {Capabilities: config.Capabilities{Formats: []int{1, 2}, Rate: 1 * units.Gbit, Buffer: 16 * units.MiB}},
	"scanner":    {Capabilities: config.Capabilities{Formats: []int{1, 2}, Rate: 50 * units.Mbit, Buffer: 1 * units.MiB}},
	RobotClass:   {Capabilities: config.Capabilities{Formats: []int{1}, Rate: 10 * units.Mbit, Buffer: 64 * units.KiB}},
}

// IsBuiltinClass reports whether name is gateway, scanner or robot.
func IsBuiltinClass(name string) bool {
	_, isBuiltin := builtinClasses[name]
	return isBuiltin
}

// listClasses returns s.Classes or, for a Spec that no file described, the settings of its nodes.
func (s *Spec) listClasses() Classes {
	if s.Classes != nil {
		return s.Classes
	}
	classes := maps.Clone(builtinClasses)
	for _, site := range slices.Backward(s.Sites) {
		for _, node := range site.Nodes {
			classes[node.Class] = describeClass(node.Role, &node.Capabilities, node.SocketDecoders)
		}
	}
	return classes
}

func describeClass(role identity.Role, capabilities *identity.Capabilities, socketDecoders []string) Class {
	return Class{Capabilities: config.DescribeCapabilities(capabilities), Relay: role == identity.Relay, SocketDecoders: socketDecoders}
}

// acceptsSameMessages compares the settings that decide whether a message is usable.
func (c Class) acceptsSameMessages(other Class) bool {
	return haveSameElements(c.Formats, other.Formats) && haveSameElements(c.ContentTypes, other.ContentTypes) && haveSameElements(c.SocketDecoders, other.SocketDecoders)
}

func haveSameElements[T cmp.Ordered](first, second []T) bool {
	return slices.Equal(slices.Sorted(slices.Values(first)), slices.Sorted(slices.Values(second)))
}

// ListNames returns the sorted names.
func (c Classes) ListNames() []string { return slices.Sorted(maps.Keys(c)) }

// MatchName returns the name of the class that equals name without regard to letter case, or else name.
func (c Classes) MatchName(name string) string { return matchName(name, c.ListNames()) }

// mergeDeclared returns a copy of c with the keys that a file states at position.
func (c Classes) mergeDeclared(classFiles map[string]classFile, position yamlfile.Position) (Classes, error) {
	merged := maps.Clone(c)
	for _, name := range slices.Sorted(maps.Keys(classFiles)) {
		position := position.Key(name)
		if err := message.ValidateName("class", name); err != nil {
			return nil, position.Wrap(err)
		}
		if other := builtinClasses.MatchName(merged.MatchName(name)); other != name {
			return nil, position.Errorf("class %q differs from class %q only in letter case", name, other)
		}
		base, isInherited := c[name]
		if !isInherited {
			base = builtinClasses[name]
		}
		class := classFiles[name].InheritFrom(&base, position)
		if err := class.ConfigureNode(&Node{}, position); err != nil {
			return nil, err
		}
		merged[name] = class
	}
	return merged, nil
}

// InheritFrom returns c, which is at position, with the value of base for each absent key.
func (c Class) InheritFrom(base *Class, position yamlfile.Position) Class {
	inheritList(&c.Formats, base.Formats)
	inheritList(&c.ContentTypes, base.ContentTypes)
	inheritList(&c.SocketDecoders, base.SocketDecoders)
	inheritScalar(&c.Rate, base.Rate, position, "rate")
	inheritScalar(&c.Buffer, base.Buffer, position, "buffer")
	inheritScalar(&c.MTU, base.MTU, position, "mtu")
	inheritScalar(&c.Relay, base.Relay, position, "relay")
	return c
}

func inheritList[T int | string](list *[]T, base []T) {
	if *list == nil {
		*list = base
	}
}

// inheritScalar keeps a zero value that the file states for key.
func inheritScalar[T comparable](value *T, base T, position yamlfile.Position, key string) {
	if _, isSet := position.FindValue(key); !isSet {
		*value = cmp.Or(*value, base)
	}
}

// ConfigureNode validates c, which is at position, and sets the role, the capabilities and the decoders of node.
func (c Class) ConfigureNode(node *Node, position yamlfile.Position) (err error) {
	if node.Class == GatewayClass {
		node.Role = identity.Gateway
	} else if c.Relay {
		node.Role = identity.Relay
	}
	node.SocketDecoders = c.SocketDecoders
	node.Capabilities, err = c.Convert(position)
	return cmp.Or(err, config.ValidateContentTypes(c.SocketDecoders, position.Key("socket_decoders")))
}
