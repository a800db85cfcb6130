package store

var EncodeSegmentHeader = encodeSegmentHeader
