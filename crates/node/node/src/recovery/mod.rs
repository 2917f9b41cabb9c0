//! A node's part in recovering a stopped chain: it testifies, and then takes the operators' word.

mod adopt;
mod claims;
mod cure;
mod files;
mod losses;
mod seals;
mod stranded;
mod testimony;

pub use adopt::Recoveries;
pub use claims::Claims;
pub use cure::Cure;
pub use files::RecoveryFiles;
pub use losses::Losses;
pub use seals::Seals;
pub use stranded::Stranded;
pub use testimony::Testifier;
