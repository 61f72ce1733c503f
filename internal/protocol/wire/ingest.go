package wire

// An upload names its encoder's run with the header RunHeader, or the query parameter RunParameter.
const RunHeader, RunParameter = "Lockstep-Run", "run"

// FlawsHeader has, in decimal, the outcome.Flaws of a copy that one store of a site passes on to another.
const FlawsHeader = "Lockstep-Flaws"
