package main

import (
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/node/config"
)

// A cursor that names no membership can be of the removed member.
func TestCredentialsShowThatTheNameHadAnotherMembership(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, singleSiteFleetFile))
	o.runCommand("authority delegate s00 --dir "+o.Directory, 0)
	joinToken := o.runCommand("tokens create dock --action enroll --site s00 --class robot --uses 2", 0)
	for name, command := range map[string]string{
		"r1": "members enroll r1 --site s00 --class robot --dir " + o.Directory + " --output-directory ",
		"r2": "join " + o.URLs[0] + " --name r2 --timeout 10s --token " + joinToken + " --dir ",
	} {
		for _, hasPredecessor := range []bool{false, true} {
			directory := filepath.Join(t.TempDir(), name)
			o.runCommand(command+directory, 0)
			node, err := config.LoadLeaf(directory)
			o.requireNoError(err)
			if node.Credentials.IsTransferred != hasPredecessor {
				t.Errorf("IsTransferred of %s = %t, expected %t", name, node.Credentials.IsTransferred, hasPredecessor)
			}
			o.runCommand("members remove "+name+" --off-site", 0)
		}
	}
}
