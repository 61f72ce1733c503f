package hevc

// Where each syntax element's contexts start.
const (
	ctxOffsetMerge = 0
	ctxOffsetType  = ctxOffsetMerge + 1
	ctxSplit       = ctxOffsetType + 1
	ctxLossless    = ctxSplit + 3
	ctxSkip        = ctxLossless + 1
	ctxIntra       = ctxSkip + 3
	ctxParts       = ctxIntra + 1
	ctxLikelyMode  = ctxParts + 4
	ctxChromaMode  = ctxLikelyMode + 1
	ctxResidual    = ctxChromaMode + 1
	ctxMerge       = ctxResidual + 1
	ctxCandidate   = ctxMerge + 1
	ctxLists       = ctxCandidate + 1
	ctxReference   = ctxLists + 5
	ctxPredictor   = ctxReference + 2
	ctxVector      = ctxPredictor + 1
	ctxSplitMore   = ctxVector + 2
	ctxLumaCoded   = ctxSplitMore + 3
	ctxChromaCoded = ctxLumaCoded + 2
	ctxQPDelta     = ctxChromaCoded + 5
	ctxNoTransform = ctxQPDelta + 2
	ctxLastX       = ctxNoTransform + 2
	ctxLastY       = ctxLastX + 18
	ctxGroupCoded  = ctxLastY + 18
	ctxNotZero     = ctxGroupCoded + 4
	ctxOverOne     = ctxNotZero + 42
	ctxOverTwo     = ctxOverOne + 24
	contextCount   = ctxOverTwo + 6
)

// contexts has each one's state of probability, doubled, plus its likelier value.
type contexts [contextCount]uint8

var lastValues = [3][]uint8{
	{110, 110, 124, 125, 140, 153, 125, 127, 140, 109, 111, 143, 127, 111, 79, 108, 123, 63},
	{125, 110, 94, 110, 95, 79, 125, 111, 110, 78, 110, 111, 111, 95, 94, 108, 123, 108},
	{125, 110, 124, 110, 95, 94, 125, 111, 111, 79, 125, 126, 111, 111, 79, 108, 123, 93},
}

// initialStates is tables 9-5 to 9-37: for I slices, and the two that P and B slices choose from.
var initialStates = map[int][3][]uint8{
	ctxOffsetMerge: {{153}, {153}, {153}},
	ctxOffsetType:  {{200}, {185}, {160}},
	ctxSplit:       {{139, 141, 157}, {107, 139, 126}, {107, 139, 126}},
	ctxLossless:    {{154}, {154}, {154}},
	ctxSkip:        {nil, {197, 185, 201}, {197, 185, 201}},
	ctxIntra:       {nil, {149}, {134}},
	ctxParts:       {{184}, {154, 139, 154, 154}, {154, 139, 154, 154}},
	ctxLikelyMode:  {{184}, {154}, {183}},
	ctxChromaMode:  {{63}, {152}, {152}},
	ctxResidual:    {nil, {79}, {79}},
	ctxMerge:       {nil, {110}, {154}},
	ctxCandidate:   {nil, {122}, {137}},
	ctxLists:       {nil, {95, 79, 63, 31, 31}, {95, 79, 63, 31, 31}},
	ctxReference:   {nil, {153, 153}, {153, 153}},
	ctxPredictor:   {nil, {168}, {168}},
	ctxVector:      {nil, {140, 198}, {169, 198}},
	ctxSplitMore:   {{153, 138, 138}, {124, 138, 94}, {224, 167, 122}},
	ctxLumaCoded:   {{111, 141}, {153, 111}, {153, 111}},
	ctxChromaCoded: {{94, 138, 182, 154, 154}, {149, 107, 167, 154, 154}, {149, 92, 167, 154, 154}},
	ctxQPDelta:     {{154, 154}, {154, 154}, {154, 154}},
	ctxNoTransform: {{139, 139}, {139, 139}, {139, 139}},
	ctxLastX:       lastValues,
	ctxLastY:       lastValues,
	ctxGroupCoded:  {{91, 171, 134, 141}, {121, 140, 61, 154}, {121, 140, 61, 154}},
	ctxNotZero: {
		{
			111, 111, 125, 110, 110, 94, 124, 108, 124, 107, 125, 141, 179, 153, 125, 107, 125, 141, 179, 153, 125,
			107, 125, 141, 179, 153, 125, 140, 139, 182, 182, 152, 136, 152, 136, 153, 136, 139, 111, 136, 139, 111,
		},
		{
			155, 154, 139, 153, 139, 123, 123, 63, 153, 166, 183, 140, 136, 153, 154, 166, 183, 140, 136, 153, 154,
			166, 183, 140, 136, 153, 154, 170, 153, 123, 123, 107, 121, 107, 121, 167, 151, 183, 140, 151, 183, 140,
		},
		{
			170, 154, 139, 153, 139, 123, 123, 63, 124, 166, 183, 140, 136, 153, 154, 166, 183, 140, 136, 153, 154,
			166, 183, 140, 136, 153, 154, 170, 153, 138, 138, 122, 121, 122, 121, 167, 151, 183, 140, 151, 183, 140,
		},
	},
	ctxOverOne: {
		{140, 92, 137, 138, 140, 152, 138, 139, 153, 74, 149, 92, 139, 107, 122, 152, 140, 179, 166, 182, 140, 227, 122, 197},
		{154, 196, 196, 167, 154, 152, 167, 182, 182, 134, 149, 136, 153, 121, 136, 137, 169, 194, 166, 167, 154, 167, 137, 182},
		{154, 196, 167, 167, 154, 152, 167, 182, 182, 134, 149, 136, 153, 121, 136, 122, 169, 208, 166, 167, 154, 152, 167, 182},
	},
	ctxOverTwo: {{138, 153, 136, 167, 152, 152}, {107, 167, 91, 122, 107, 167}, {107, 167, 91, 107, 107, 167}},
}

// initialContexts follows 9.3.2.2.
func initialContexts(h *header) (c contexts) {
	for first, values := range initialStates {
		for i, value := range values[h.table] {
			slope, offset := int(value>>4)*5-45, int(value&15)<<3-16
			if state := min(max(slope*min(max(h.sliceQP, 0), 51)>>4+offset, 1), 126); state < 64 {
				c[first+i] = uint8(63-state) << 1
			} else {
				c[first+i] = uint8(state-64)<<1 | 1
			}
		}
	}
	return c
}
