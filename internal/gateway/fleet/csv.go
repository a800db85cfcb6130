package fleet

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/kernwick/kernwick/internal/base/yamlfile"
	"github.com/kernwick/kernwick/internal/node/config"
)

const (
	labelColumnPrefix = "label:"
	// maxTitleRowCount bounds the non-empty rows above the header.
	maxTitleRowCount = 20
)

var (
	csvSeparators = []rune{',', ';', '\t', '|'}
	csvColumns    = []string{"name", "class", "site", "zone", "address"}
	// namePattern and classPattern match the cells of a device, and no sentence, caption with a colon, or date as a class.
	namePattern  = regexp.MustCompile(`^\s*[\w.-]+\s*$`)
	classPattern = regexp.MustCompile(`^\s*\pL[\w.-]*\s*$`)
)

// addDeviceFile adds a device for each row of a spreadsheet's CSV file.
func (b *specBuilder) addDeviceFile(path string, data []byte) error {
	data, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	data = bytes.ReplaceAll(bytes.ReplaceAll(data, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	reader, topRows := findHeader(data)
	if reader == nil {
		return fmt.Errorf("%s has no header row with the columns name and class", path)
	}
	line, _ := reader.FieldPos(0)
	titleRows, headerRow := topRows[:len(topRows)-1], topRows[len(topRows)-1]
	header := normalizeHeader(headerRow)
	for index, column := range header {
		if key, isLabel := strings.CutPrefix(column, labelColumnPrefix); isLabel {
			if key, err = b.labels.adoptKey(key); err != nil {
				return yamlfile.AtLine(path, line).Wrap(err)
			}
			header[index] = labelColumnPrefix + key
		}
	}
	if err := cmp.Or(b.checkTitleRows(header, titleRows, reader.Comma), b.checkQuotes(header, headerRow, reader.Comma), b.checkHeader(path, header)); err != nil {
		return yamlfile.AtLine(path, line).Wrap(err)
	}
	var errs ErrorList
	for initialCount := b.nodeCount; ; {
		row, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF) && b.nodeCount == initialCount && len(errs) == 0:
			return fmt.Errorf("%s has no device below its header: export it again, or do not use it", path)
		case errors.Is(err, io.EOF):
			return errs.ToError()
		case err != nil:
			return append(errs, fmt.Errorf("%s: %w", path, err))
		}
		line, _ = reader.FieldPos(0)
		position := yamlfile.AtLine(path, line)
		if err := cmp.Or(position.Wrap(b.checkQuotes(header, row, reader.Comma)), b.addRow(header, row, position)); err != nil {
			errs = append(errs, err)
		}
	}
}

func (b *specBuilder) isClassName(cell string) bool {
	_, isKnown := b.spec.Classes[b.spec.Classes.MatchName(strings.TrimSpace(cell))]
	return isKnown
}

// checkTitleRows rejects a device above the header, as in a sheet that was sorted together with its header.
// The class of such a row may be misspelled, or known only to the running fleet, so any word in that column counts.
func (b *specBuilder) checkTitleRows(header []string, titleRows [][]string, separator rune) error {
	nameIndex, classIndex := slices.Index(header, "name"), slices.Index(header, "class")
	for _, row := range titleRows {
		if err := b.checkQuotes(header, row, separator); err != nil {
			return err
		}
		if len(row) <= max(nameIndex, classIndex) || row[nameIndex] == "" {
			continue
		}
		if name, class := row[nameIndex], row[classIndex]; b.isClassName(class) || namePattern.MatchString(name) && classPattern.MatchString(class) {
			return fmt.Errorf("the header is below the row of device %q: move it to the top, or delete that row if it is a title", name)
		}
	}
	return nil
}

// checkQuotes rejects a cell of several lines that may contain a row. Two stray quotes, such as
// ditto marks, are valid CSV and turn every row between them into the text of one cell.
func (b *specBuilder) checkQuotes(header, row []string, separator rune) error {
	for index, cell := range row {
		separatorCount := strings.Count(cell, string(separator))
		if separatorCount == 0 || !strings.Contains(cell, "\n") {
			continue
		}
		fields := strings.FieldsFunc(cell, func(r rune) bool { return r == separator || r == '\n' })
		if separatorCount >= len(header)-1 || slices.ContainsFunc(fields, b.isClassName) {
			return fmt.Errorf("column %d starts with a quote that ends on a later line, and the text %.80q between them looks like a device: "+
				"remove the quotes, or the line breaks in that cell", index+1, cell)
		}
	}
	return nil
}

// findHeader returns the rows through the first that has the columns name and class under one of
// csvSeparators, and a reader of the rows below it. The reader is nil if there is no such row.
func findHeader(data []byte) (reader *csv.Reader, topRows [][]string) {
	for _, separator := range csvSeparators {
		reader, topRows = csv.NewReader(bytes.NewReader(data)), nil
		// TrimLeadingSpace would merge the separators around an empty cell if they are tabs.
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
		for range maxTitleRowCount + 1 {
			start := reader.InputOffset()
			row, err := reader.Read()
			if err != nil {
				// The row ends before the cell with a stray quote, and may have consumed further lines.
				for line := range strings.Lines(strings.ReplaceAll(string(data[start:reader.InputOffset()]), `"`, "")) {
					topRows = append(topRows, strings.Split(strings.TrimSuffix(line, "\n"), string(separator)))
				}
				continue
			}
			topRows = append(topRows, row)
			if header := normalizeHeader(row); slices.Contains(header, "name") && slices.Contains(header, "class") {
				return reader, topRows
			}
		}
	}
	return nil, nil
}

func normalizeHeader(row []string) []string {
	header := make([]string, len(row))
	for index, cell := range row {
		header[index] = normalizeColumn(cell)
	}
	return header
}

// normalizeColumn lowers the letter case of everything but a label's key.
func normalizeColumn(cell string) string {
	column, key, isLabel := strings.Cut(cell, ":")
	column = strings.ToLower(strings.TrimSpace(column))
	if isLabel {
		return column + ":" + strings.TrimSpace(key)
	}
	return column
}

// checkHeader rejects a repeated column, and adds a note for each unknown one.
func (b *specBuilder) checkHeader(path string, header []string) error {
	seen := make(map[string]bool)
	for _, column := range header {
		switch {
		case column == "":
		case seen[column]:
			return fmt.Errorf("column %q appears twice", column)
		case !slices.Contains(csvColumns, column) && !strings.HasPrefix(column, labelColumnPrefix):
			b.spec.Notes = append(b.spec.Notes, fmt.Sprintf("%s: column %q is ignored, because it is not one of %s, %sKEY",
				path, column, strings.Join(csvColumns, ", "), labelColumnPrefix))
			continue
		}
		seen[column] = true
	}
	return nil
}

func (b *specBuilder) addRow(header, row []string, position yamlfile.Position) error {
	cells := make(map[string]string)
	for index, cell := range row {
		cell = strings.TrimSpace(cell)
		if cell == "" {
			continue
		}
		if index >= len(header) || header[index] == "" {
			return position.Errorf("value %q is in column %d, which has no header", cell, index+1)
		}
		cells[header[index]] = cell
	}
	if len(cells) == 0 {
		return nil
	}
	device, err := parseDevice(cells)
	if err != nil {
		return position.Wrap(err)
	}
	site, err := b.findSite(cmp.Or(cells["site"], b.defaultSite))
	if err == nil && b.selectClasses != nil {
		err = b.selectClasses(site.Name)
	}
	if err != nil {
		return position.Wrap(err)
	}
	if err := b.addDevices(site, &device, position); err != nil {
		return err
	}
	last := len(site.Nodes) - 1
	err = site.validateNode(&site.Nodes[last])
	if err != nil {
		site.Nodes = site.Nodes[:last]
	}
	return err
}

func parseDevice(cells map[string]string) (deviceFile, error) {
	device := deviceFile{Class: cells["class"], memberFile: memberFile{Name: cells["name"], Zone: cells["zone"]}}
	if device.Name == "" {
		return device, errors.New("name is empty")
	}
	if text := cells["address"]; text != "" {
		address, err := config.ParseAddress("address", text)
		if err != nil {
			return device, err
		}
		device.Address = config.Address(address)
	}
	for column, cell := range cells {
		if key, isLabel := strings.CutPrefix(column, labelColumnPrefix); isLabel {
			if device.Labels == nil {
				device.Labels = make(map[string]string)
			}
			device.Labels[key] = cell
		}
	}
	return device, nil
}

// findSite accepts an empty name if the fleet has one site.
func (b *specBuilder) findSite(name string) (*Site, error) {
	sites := b.spec.Sites
	if name == "" && len(sites) == 1 {
		return &sites[0], nil
	}
	names := make([]string, len(sites))
	for index := range sites {
		names[index] = sites[index].Name
	}
	if name == "" {
		return nil, errors.New("site is empty, and the fleet has several")
	}
	if index := slices.Index(names, matchName(name, names)); index >= 0 {
		return &sites[index], nil
	}
	return nil, fmt.Errorf("site %q is not one of the sites of the fleet: %.200s", name, strings.Join(names, ", "))
}
