// Package mutation tests the lab's checker. Each test builds the product with
// one planted defect, through the go command's -overlay flag, and requires that
// the checker reports the promise that the defect breaks. No defect is in the source tree's product.
package mutation
