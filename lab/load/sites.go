package load

// ConvertSites returns the index of each of the named sites.
func ConvertSites(names []string, siteIndexes map[string]int) (sites []int) {
	for _, name := range names {
		sites = append(sites, siteIndexes[name])
	}
	return sites
}
