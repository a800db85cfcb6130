package main

import (
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestStatusNamesEachFailureOfAnApplication(t *testing.T) {
	o := startOperator(t)
	const robot = "s00-robot-0001"
	published := o.publishMessage(publishClosureCommand, 0)
	id, err := message.ParseID(published.ID)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, o.GetDaemon(robot).ReportResult(t.Context(), receipt.Result{ID: id, Code: "E17", Detail: "no room\x1b[2J"}))
	var report statusReport
	apitest.WaitUntil(t, "the status has the result", func() bool {
		report = o.publishMessage("status "+published.ID, 0)
		return report.FailedResults == 1
	})
	expected := client.Result{Status: client.ResultFailed, Code: "E17", Detail: "no room\x1b[2J"}
	if len(report.Results) != 1 || report.Results[0].Name != robot || *report.Results[0].Result != expected {
		t.Errorf("results is %+v, expected %+v of %s", report.Results, expected, robot)
	}
	if output := o.runCommand("status "+published.ID, 0, "complete", "1 failed in the application", robot, "E17", "no room"); strings.Contains(output, "\x1b") {
		t.Errorf("the output has the device's control character: %q", output)
	}
	o.runCommand("status "+published.ID+" --level applied", exitCodePending, "failed with E17")
}
