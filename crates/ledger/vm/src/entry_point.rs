//! The functions that a module exports, with their names and gas limits.

use crate::gas;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EntryPoint {
    Prepare,
    Execute,
    Query,
    Convert,
    Holdings,
    Import,
    Export,
    FoldBegin,
    FoldStep,
    FoldFinish,
    Kinds,
    Revert,
    Cells,
}

impl EntryPoint {
    pub const ALL: [Self; 13] = [
        Self::Prepare,
        Self::Execute,
        Self::Query,
        Self::Convert,
        Self::Holdings,
        Self::Import,
        Self::Export,
        Self::FoldBegin,
        Self::FoldStep,
        Self::FoldFinish,
        Self::Kinds,
        Self::Revert,
        Self::Cells,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Prepare => "prepare",
            Self::Execute => "execute",
            Self::Query => "query",
            Self::Convert => "convert",
            Self::Holdings => "holdings",
            Self::Import => "import",
            Self::Export => "export",
            Self::FoldBegin => "fold_begin",
            Self::FoldStep => "fold_step",
            Self::FoldFinish => "fold_finish",
            Self::Kinds => "kinds",
            Self::Revert => "revert",
            Self::Cells => "cells",
        }
    }

    pub fn is_fold(self) -> bool {
        matches!(self, Self::FoldBegin | Self::FoldStep | Self::FoldFinish)
    }

    pub fn gas_limit(self) -> u64 {
        match self {
            Self::Prepare | Self::Kinds => gas::PREPARE_LIMIT,
            Self::Execute => gas::EXECUTE_LIMIT,
            Self::Query => gas::QUERY_LIMIT,
            Self::Convert | Self::Revert | Self::FoldBegin | Self::FoldStep | Self::FoldFinish => {
                gas::CONVERT_LIMIT
            }
            Self::Holdings | Self::Cells => gas::HOLDINGS_LIMIT,
            Self::Import | Self::Export => gas::ROW_LIMIT,
        }
    }
}
